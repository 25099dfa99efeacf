#!/usr/bin/env bash
# `record PROGRAM_0_6 PROGRAM_0_7` made the archive. Never change that. `play PROGRAM [--control]` carries on from it.
set -Eeuo pipefail
trap 'exit 2' ERR
self=$(realpath "$0")
archive=${self%.sh}.tar.gz

# The homes name their folders and ports, so each step needs `/mnt` and a network of its own.
step() {
    unshare -Urmnpf --kill-child --mount-proc sh -ec 'mount --bind "$0" /mnt; cd /mnt; "$@"' "$top" bash "$self" "$@"
}
fetch() { on peer-2 get "$(on admin grant show --to peer-2 --reads 99)" copy "$@"; }

if [[ $1 == record || $1 == play ]]; then
    top=$(mktemp -d)
    trap 'rm -rf "$top"' EXIT
else
    program=$2
    source "$(dirname "$self")/../../../tests/cli/upgraded_homes/stage.sh"
    start --peers 2 --agents 2
fi

case $1 in
record)
    step fetch-the-fix "$2"
    step share-the-copy "$3"
    tar -czf "$archive" --format=posix --sparse --exclude=./runtime --exclude='./homes/*/log' -C "$top" .
    ;;
play)
    tar -xzf "$archive" -C "$top"
    step share-a-draft "${@:2}" || exit
    ;;
fetch-the-fix)
    mkdir show
    echo first | tee show/notes >show/cut
    on admin share show --name show
    on admin mirror add show --to peer-1
    on admin owners show --add peer-2
    fetch
    echo "the fix" >show/cut
    on admin share show --name show --wait
    fetch --delete
    ;;
share-the-copy)
    on peer-2 share copy --name show --wait
    ;;
share-a-draft)
    [[ ${3-} != --control ]] || fetch
    echo "an old draft" >copy/cut
    touch -d 2001-01-01 copy/cut
    on peer-2 share copy --name show || (($? == 2))
    cut=$(on agent-1 cat "$(on admin grant show --to agent-1 --reads 9)" cut)
    [[ $cut == "the fix" ]] || { echo "BUG: readers get '$cut'" && exit 1; }
    echo "right: readers get '$cut'"
    ;;
esac
