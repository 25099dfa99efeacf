#!/usr/bin/env bash
# `record PROGRAM_0_6 PROGRAM_0_7` made the archive. Never change that. `play PROGRAM FOLDER [--late]` carries on from it, in
# the fetched `copy` or in `tree`, which is a plain copy of a mirror's tree.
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
    source "$(dirname "$self")/stage.sh"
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
    cp -a "$top/homes/peer-1/mirrors/show/newest" "$top/tree"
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
    read_cut() { on agent-1 cat "$(on admin grant show --to agent-1 --reads 9)" cut; }
    # The group then forgets who published the fix.
    if [[ ${4-} == --late ]]; then
        on admin revoke --share show
        echo later >show/notes
        on admin share show --name show --wait
        # A mirror keeps a version until it has given back its capability for that.
        for ((tries = 600; tries > 0; tries--)); do
            on admin prune show --keep 1
            [[ $(on admin --json versions show | grep -o '"number"' | wc -l) != 1 ]] || break
            sleep 0.1
        done
        ((tries > 0))
    fi
    rm "$3/cut"
    echo "an old draft" >"$3/cut"
    touch -d 2001-01-01 "$3/cut"
    told=$(on peer-2 share "$3" --name show 2>&1) && exit 1
    [[ $told == *'`cut`'*--allow-revert* && $(read_cut) == "the fix" ]] || { echo "$told" && exit 1; }
    echo "an edit" >"$3/cut"
    on peer-2 share "$3" --name show
    [[ $(read_cut) == "an edit" ]]
    ;;
esac
