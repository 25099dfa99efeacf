# Runs the steps of scripts/test and .ci/run, and times them. Source it from the repository's root,
# with `set -euo pipefail`.
# With eight cores or more the steps run side by side, and with fewer one after another.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
logs=$target/logs
cores=$(nproc)
steps=()
mkdir -p "$logs"

# step NAME COMMAND...: starts a command, and keeps its output in target/logs/NAME.log.
step() {
    steps+=("$1")
    rm -f "$logs/$1.passed"
    if ((cores < 8)); then run_step "$@"; else run_step "$@" & fi
}

# step_now NAME COMMAND...: the same, but waits for the command, and fails if it does.
step_now() {
    steps+=("$1")
    rm -f "$logs/$1.passed"
    run_step "$@"
    [[ -e $logs/$1.passed ]]
}

# step_shown NAME COMMAND...: waits for a command that has steps of its own, and shows its output.
step_shown() {
    steps+=("$1")
    rm -f "$logs/$1.passed"
    if "${@:2}" 2>&1 | tee "$logs/$1.log"; then touch "$logs/$1.passed"; fi
}

run_step() {
    local name=$1 verdict=ok TIMEFORMAT='%0R %0U %0S' wall user system
    shift
    # Bash makes background commands ignore Ctrl-C, and the tests' own processes would inherit that.
    { time env --default-signal=INT,QUIT "$@" </dev/null &>"$logs/$name.log"; } 2>"$logs/$name.time" ||
        verdict=FAILED
    [[ $verdict == FAILED ]] || touch "$logs/$name.passed"
    read -r wall user system < <(tail -n 1 "$logs/$name.time")
    printf '%-6s %-14s %4d s, %5d s of processor time, ended at %4d s  %s\n' "$verdict" "$name" \
        "$wall" $((user + system)) "$SECONDS" "$(last_line "$logs/$name.log")"
}

last_line() {
    awk 'NF { $1 = $1; line = $0 } END { print substr(line, 1, 100) }' "$1"
}

# Waits for every step. Prints the output of those that failed, and then the lines that name failures.
finish() {
    wait
    local name failed=()
    for name in "${steps[@]}"; do
        [[ ! -e $logs/$name.passed ]] || continue
        failed+=("$name")
        echo "======== $name failed; its output is in $logs/$name.log"
        # Less backtraces, and the servers' routine logs.
        grep -avE '^ +([0-9]+: |at )|Z +INFO ' "$logs/$name.log" | tail -n 1000 || true
    done
    if ((${#failed[@]} == 0)); then
        echo "$0 passed in $SECONDS s"
        return
    fi
    echo "======== failures"
    for name in "${failed[@]}"; do
        grep -aE '^ *error\b|\b(FAIL|TIMEOUT|SIG[A-Z]+) \[|FAILED|MISSED|STALLED' "$logs/$name.log" |
            grep -av 'test result:' |
            awk -v step="$name" '!seen[$0]++ && ++lines <= 40 { $1 = $1; print step ": " substr($0, 1, 200) }' || true
    done
    echo "error: after $SECONDS s, these steps had failed: ${failed[*]}"
    return 1
}
