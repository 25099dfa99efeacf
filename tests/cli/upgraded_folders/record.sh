#!/bin/sh
# `record.sh PROGRAM` made the libraries in `release-0.5`, with that release's program. Never change them.
set -e
here=$(dirname "$(realpath "$0")")
for story in sole job job-taken-over; do
    top=$(mktemp -d)
    unshare -Urm sh -ec '
        mount --bind "$0" /mnt && cd /mnt
        export COUNTDOWN_RUNTIME_DIR=/mnt/runtime
        "$1" up homes --peers 0 --agents 0 > ready &
        trap "kill $! && wait" EXIT
        until grep -q ready ready; do sleep 0.1; done
        sh "$2/story.sh" "$1" "$3"' "$top" "$(realpath "$1")" "$here" $story
    mkdir -p "$here/release-0.5"
    cp -r "$top/homes/admin/library" "$here/release-0.5/$story"
    rm -r "$top"
done
