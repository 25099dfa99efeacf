#!/usr/bin/env bash
# Makes all the figures of docs/performance.md, and ends with a table of them.
#
#     python3 scripts/bench reading FOLDER [RUNS]
#
# It needs root, 6 cores, 8 GB in FOLDER, and `cargo build --release --workspace --bins --example
# print-files`. Each of its five parts takes six cores, so with 30 they run at once.
# A part that lacks a program says so, and the others still run.
set -euo pipefail
mkdir -p "${1:?name a folder for the inputs}"
folder=$(realpath "$1") runs=${2:-3}
cd "$(dirname "$0")/../.."
PATH=$PATH:/usr/sbin:/sbin
programs=${PROGRAMS:-target/release}
python=$(scripts/python-env)/python || python=python3
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
((${#cores[@]} >= 6)) || { echo "it needs six cores" >&2 && exit 2; }

list() { (IFS=, && echo "$*"); }
tools() {
    taskset -c "$1" "$python" scripts/bench/tools "$folder" --build "$programs/countdown" \
        --runs "$runs" "${@:2}"
}
loopback-large() { tools "$(list "$@")" --only big,frames,start; }
loopback-small() { tools "$(list "$@")" --only small,mixed; }
long-link-even() { tools "$(list "$@")" --far --only big,frames,start; }
long-link-uneven() { tools "$(list "$@")" --far --only uneven,few,small; }
peer() {
    local load=(--typical --cache-mib 2048 --cores "$(list "${@:2}")")
    for _ in $(seq "$runs"); do
        timeout 100 "$programs/countdown-lab" bench serve --depth 1 --server-cores "$1" \
            "${load[@]}" | sed -n 's/^cpu_us/= peer &/p'
        scripts/bench/nginx.py "$folder/nginx" --server-core "$1" \
            "${load[@]}" | sed -n 's/^cpu_us/= nginx &/p'
    done
}

play() {
    local log=$folder/$1.log why
    "$@" &>"$log" && return
    why=$(grep -v -e '^$' -e '^=' -e ' cpu ' "$log" | tail -5 | cut -c -120) || true
    sed 's/^/= /' <<<"$1 FAILED: $why" >>"$log"
}

parts=(long-link-{even,uneven} loopback-{large,small} peer) first=0
for part in "${parts[@]}"; do
    if ((first + 6 > ${#cores[@]})); then wait && first=0; fi
    play "$part" "${cores[@]:first:6}" &
    first=$((first + 6))
done
wait
echo "Every run is in $folder/*.log."
for part in "${parts[@]}"; do
    echo "# $part"
    sed -n 's/^= //p' "$folder/$part.log"
done
! grep -q FAILED "$folder"/*.log
