#!/usr/bin/env bash
# `record.sh PROGRAM ARCHIVE` kills a receiver between its renames and their version, and stores its files.
# It made each `release-*.tar.gz` with that release's program. Never change such an archive.
set -euo pipefail
here=$(dirname "$(realpath "$0")") program=$(realpath "$1")
if (($# == 2)); then
    top=$(mktemp -d)
    cp "$program" "$top/countdown"
    unshare -Urmnpf --mount-proc sh -ec 'mount --bind "$0" /mnt; cd /mnt; "$@"' "$top" "$here/record.sh" countdown
    tar -czf "$2" --format=posix -C "$top/reel" out new .countdown/.received
    exec rm -rf "$top"
fi
source "$here/../../upgraded_homes/stage.sh"
start --agents 2

mkdir -p reel job/out job/new
echo -n plate >reel/plate
on admin share reel --name reel
on admin receive reel
cap=$(on admin grant reel --to agent-1 --writes 99)
echo -n one >job/out/f
on agent-1 put "$cap" job/out --path out

# The lock keeps both files for one version.
echo -n two | tee job/out/f >job/new/g
exec 9>>homes/admin/publishing-reel.lock
flock 9
on agent-1 put "$cap" job 9>&- &
has_noted() { (($(grep -c '^{"noted' reel/.countdown/.received/*/log) == 3)); }
await has_noted
strace -f -o /dev/null -e inject=fsync:signal=KILL -P homes/admin/library/bound \
    -p "$(pgrep -f 'homes/admin.* serve')" 2>attached 9>&- &
await grep -qs attached attached
exec 9>&-
wait $!
