#!/bin/sh
# `story.sh PROGRAM STORY` makes some folders and publishes them, with commands that release 0.5 has too.
# Run it in /mnt, with a cluster in `homes`. All times are fixed, so the same key gives the same versions.
set -e
program=$1
share() {
    find "$1" -exec touch -d @1000000000 {} +
    "$program" --home homes/admin share "$@" --name reel
}

mkdir -p reel/a reel/shots/1
for name in a/plate a/other shots/1/f kept; do echo "$name" > "reel/$name"; done
share reel
case $2 in
sole)
    cp -a reel stick
    echo fixed > reel/a/plate
    share reel
    ;;
job | job-taken-over)
    mkdir -p job/shots/1 job/shots/2
    for name in 1/f 2/f 2/g; do echo first > "job/shots/$name"; done
    share job --path shots --allow-revert
    if [ "$2" = job-taken-over ]; then
        cp -a job/shots reel
        echo fixed > reel/a/plate
        share reel
    fi
    ;;
esac
