# Sourced by a script that records a release. Called with `PROGRAM ARCHIVE`, it plays that script in /mnt,
# on a network of its own, kills all that it has started, and stores the folder.
program=$(realpath "$1")
if (($# == 2)); then
    top=$(mktemp -d)
    cp "$program" "$top/countdown"
    unshare -Urmnpf --mount-proc sh -ec 'mount --bind "$0" /mnt; cd /mnt; "$@"' "$top" "$(realpath "$0")" countdown
    tar -czf "$2" --format=posix --sparse --exclude=./{runtime,countdown} --no-wildcards-match-slash --exclude='./homes/*/log' -C "$top" .
    exec rm -rf "$top"
fi
source "$(dirname "${BASH_SOURCE[0]}")/stage.sh"
