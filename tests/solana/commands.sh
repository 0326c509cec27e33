#!/usr/bin/env bash
# The commands of docs/mirror.md, with a mirror that is killed under load. `tests/solana/cluster` runs this.
set -euo pipefail
folder=$(mktemp -d)
cd "$folder"
trap 'kill -9 $(jobs -p) 2>/dev/null || true' EXIT
trap 'echo "FAILED at line $LINENO. The logs are in $folder"' ERR

meterline() { timeout 300 "$METERLINE" "$@"; }
field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
expect() { [[ $2 == "$3" ]] && echo "$1: $2" || { echo "$1 is $2, and should be $3" && false; }; }
balance() { meterline status --key "$1" --json | field balance; }
tokens() { meterline solana balance --wallet "$1" --json | field "${2:-tokens}"; }
refused() { ! meterline "${@:2}" 2>refusal && grep "$1" refusal; }
kit() { node "$SOLANA_KIT/client.mjs" "$@"; }
start_mirror() {
    "$METERLINE" ledger mirror out/ledger-0/mirror.toml 2>>mirror.log &
    mirror=$!
}

for name in seed payer provider payee; do meterline keys new $name.key >/dev/null; done
# The wallet's file is in Solana's own format.
(umask 077 && python3 -c "print(list(bytes.fromhex('$(<seed.key)$(meterline keys show seed.key)')))" >id.json)
host=127.$((RANDOM % 250 + 1)).$((RANDOM % 250)).$((RANDOM % 250 + 1))
cat >fleet.toml <<END
epoch_ms = 2000
fee_money = 10_000_000
ledger = [{ clients = "$host:7000", admitted = "$host:7001", peers = "$host:7002" }]
validators = [{ hubs = "$host:7010", proofs = "$host:7011" }, { hubs = "$host:7012", proofs = "$host:7013" }]
relays = [{ address = "$host:7020" }]
hub = [{ replicas = [{ clients = "$host:7030", private = "$host:7031", peers = "$host:7032" }] }]
END
export METERLINE_WALLET=id.json METERLINE_NETWORK=out/network.toml METERLINE_PROGRAM
mint=$(meterline solana test-token)
deploy=(solana deploy fleet.toml out --mint "$mint" "$@")
# interrupt_deploy CONDITION...: kills a deployment as soon as that holds.
interrupt_deploy() {
    "$METERLINE" "${deploy[@]}" &
    until METERLINE_PROGRAM=$(grep -sPo '^program = "\K\w+' out/ledger-0/mirror.toml) && "$@" 2>/dev/null; do
        # It stands still during each look, so that it cannot end while a slow one is under way.
        kill -CONT $! && sleep 0.1 && kill -STOP $! || false
    done
    kill -9 $!
    wait $! 2>/dev/null || true
    test -e out/unfinished/seed.key
}
# The mirror's 10 SOL come first, and then the rent of the code's buffer.
is_uploading() { (($(kit lamports id.json) < 989000000000)); }
vault_holds() { local held && held=$(tokens id.json vault) && ((held >= $1)); }
interrupt_deploy true
interrupt_deploy is_uploading
interrupt_deploy vault_holds 1
sed s/10_000_000/20_000_000/ fleet.toml >other.toml
refused "another fleet file" "${deploy[@]/#fleet.toml/other.toml}"
expect "the program" "$(meterline "${deploy[@]}" --json | field program)" "$METERLINE_PROGRAM"
test ! -e out/unfinished
refused "holds a fleet already" "${deploy[@]}"
start_mirror
for node in validator-0 validator-1 hub0-0 relay-0; do
    "$METERLINE" "${node%%[-0]*}" run out/$node/node.toml 2>$node.log &
done

fee=1000 supply=1000000000000 founded=$(tokens id.json vault)
expect "what was paid in" "$founded" $((5 * 10000000 + 2 * 250000 + 3 * fee))
expect "the admin's balance" "$(balance out/cold-keys/admin.key)" 10000000
expect "the wallet's tokens" "$(tokens id.json)" $((supply - founded))
payer=$(meterline solana balance --wallet payer.key --json | field address)
provider=$(meterline keys show provider.key)
waits=()
for to in "$payer" "$payer" "$provider"; do
    meterline solana fund 1000000 --to "$to" &
    waits+=($!)
done
for pid in "${waits[@]}"; do wait "$pid"; done
meterline register --key provider.key --payee "$(meterline keys show payee.key)"
meterline deposit 500000 --hub 0 --key payer.key
meterline pay 70000 --to 0 --key payer.key --provider-key provider.key
meterline claim --wait --key provider.key
meterline withdraw --key payer.key
expect "the payee's balance" "$(balance payee.key)" 70000

before=$(balance payer.key) waits=()
for amount in {1..60}; do
    meterline transfer "$amount" --to "$(meterline keys show payee.key)" --key payer.key >/dev/null &
    waits+=($!)
    sleep 0.2
    if ((amount % 15 == 0)); then
        kill -9 $mirror
        wait $mirror 2>/dev/null || true
        ((amount % 30)) || rm -r out/ledger-0/data
        start_mirror
    fi
done
for pid in "${waits[@]}"; do wait "$pid"; done
moved=$((60 * 61 / 2))
left=$((before - moved - 60 * fee))
expect "the payer's balance" "$(balance payer.key)" $left

meterline solana cash-out --key payer.key --to "$payer"
meterline solana cash-out 70000 --key payee.key
expect "the payer's tokens" "$(tokens payer.key)" $((left - fee))
expect "the payee's balance" "$(balance payee.key)" $((moved - fee))
expect "the wallet's tokens" "$(tokens id.json)" $((supply - founded - 3000000 + 70000))
expect "the vault" "$(tokens id.json vault)" $((founded + 3000000 - 70000 - (left - fee)))

for key in payee.key provider.key; do
    expect "the balance of $key, by Solana's library" "$(kit balance $key)" "$(balance $key)"
done
for key in id.json payer.key; do
    expect "the tokens of $key, by Solana's library" "$(kit tokens $key "$mint")" "$(tokens $key)"
done
expect "the vault, by Solana's library" "$(kit vault id.json)" "$(tokens id.json vault)"

refused "program is $METERLINE_PROGRAM" solana fund 1 --program "$mint"
refused "is no wallet" solana cash-out 1 --key payee.key --to "$mint"
refused "off-curve" solana cash-out 1 --key payee.key --to "02$(printf %062d 0)"
refused "is no wallet" solana fund 1 --to "$mint"
refused "is no wallet" solana fund 1 --to "$METERLINE_PROGRAM"
kit hand-over id.json "$mint" "$payer"
refused "was handed to" solana cash-out 1 --key payee.key
rm -r "$folder"
