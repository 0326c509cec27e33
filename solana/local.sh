# What the scripts that use a local Solana node share. They source it from the project's root.

source tests/common.sh

# Builds whatever is missing, and starts a node that ends with the script. Sets METERLINE, `rpc` to the node's URL, and
# `build` to the options that deploy the program there. SOLANA_CODE may name a program that is built already.
start_solana() {
    find_program
    local code=${SOLANA_CODE:-}
    [[ -n $code ]] || code=$(solana/build)
    # Slots of 100 ms halve the wait for finality. A block still takes 2 s.
    build=(--code "$(realpath "$code")" --slots-per-block 20)
    exec 3< <(exec solana/node/run 0 100)
    node=$!
    trap 'kill $node' EXIT
    read -r rpc <&3
}
