#!/usr/bin/env bash
# `record.sh PROGRAM ARCHIVE` lives in a cluster, kills it, and stores its homes and folders.
# It made each `release-*.tar.gz` with that release's program. Never change such an archive.
set -euo pipefail
source "$(dirname "$(realpath "$0")")/recording.sh"
start --peers 2 --agents 2

# Three versions: one file is retaken, one is withdrawn, and one is excluded.
mkdir -p reel/sh010 reel/renders
fill movie 2500 >reel/movie.mov
for name in sh010/plate.exr withdrawn.exr budget.private; do fill "$name" 40 >"reel/$name"; done
on admin share reel --name reel --exclude '*.private'
on admin mirror add reel --to peer-1
on admin mirror add reel --to peer-2 --on-demand
on admin grant reel --to agent-1 --reads 1000 >first.cap
mkdir old-copy
cp -a reel/* old-copy
fill retake 40 >reel/sh010/plate.exr
on admin share reel --name reel --wait
rm reel/withdrawn.exr
on admin share reel --name reel --wait

# A delivery that is whole, and one whose count ran out amid its file.
on admin receive reel
on admin grant reel --to agent-1 --path renders --writes 4 >writes.cap
fill frame 40 >frame.exr
fill daily 2500 >daily.mov
on agent-1 put "$(<writes.cap)" frame.exr --path renders/ --wait
on agent-1 put "$(<writes.cap)" daily.mov --path renders/ || (($? == 5))

# A copy, the on-demand mirror's cache, and a download whose count ran out amid its file.
on admin grant reel --to agent-1 --reads 100000 --follow >follows.cap
on agent-1 get "$(<follows.cap)" copy
is_cached() {
    on agent-1 cat "$(<follows.cap)" movie.mov >/dev/null
    (($(du -sk --apparent-size homes/peer-2 | cut -f1) > 2500))
}
await is_cached
on admin grant reel --to agent-1 --path movie.mov --reads 3 >half.cap
on agent-1 get "$(<half.cap)" half || (($? == 5))

# A link, under which one file was fetched whole and one in part.
on admin link reel --portal agent-2 --passes 5 --json >link.json
url=$(jq -r .url link.json)
curl -fsS "${url}sh010/plate.exr" -o /dev/null
curl -fsS "${url}movie.mov" -r 0-1048575 -o fetched.mov
