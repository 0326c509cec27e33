# What the suites' `run` scripts share. They source it from the project's root.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
venv=tests/interop/.venv
pytest=("$venv/bin/pytest" --quiet -rfExXs --durations=10 --rootdir=. -p no:cacheprovider
    -o tmp_path_retention_policy=failed -o tmp_path_retention_count=20 --max-worker-restart=0)
# The libraries of a test build, as `./check` makes them.
as_check=(env AWS_LC_SYS_NO_JITTER_ENTROPY=1)

# Exports METERLINE, the program under test. It is built unless the variable names one already.
find_program() {
    if [[ -z ${METERLINE:-} ]]; then
        "${as_check[@]}" cargo build --locked --workspace --bin meterline
        METERLINE=$target/debug/meterline
    fi
    METERLINE=$(realpath "$METERLINE")
    export METERLINE
}

# run_rust PROGRAM [NEXTEST'S ARGUMENTS]: runs a Rust test program. It is built unless BINARIES names nextest's list of
# built ones. `./check` sets that, so that an edit or a commit starts no build beside tests that run in real time.
run_rust() {
    local built=(--locked --workspace --test "$1")
    [[ -z ${BINARIES:-} ]] || built=(--binaries-metadata "$BINARIES")
    "${as_check[@]}" cargo nextest run "${built[@]}" --filterset "binary(=$1)" "${@:2}"
}

# run_in_shards MOST FOLDER [PYTEST'S ARGUMENTS]: three shards for four cores, up to MOST, or as many as SHARDS says.
run_in_shards() {
    local fit=$(((3 * $(nproc) + 1) / 4))
    "${pytest[@]}" -o "pythonpath=tests/interop tests/harness" -o testpaths="$2" -o console_output_style=classic \
        -p shards --dist=each --numprocesses="${SHARDS:-$((fit < $1 ? fit : $1))}" "${@:3}"
}
