#!/usr/bin/env bash
# `carry-on.sh PROGRAM ARCHIVE` starts what `record.sh` stored, and finishes all that was under way.
set -euxo pipefail
program=$1
source "$(dirname "$0")/stage.sh"
tar -xzf "$2"
start
reads() { on agent-1 cat "$(<"$1")" "$2" | cmp - <(fill "$3" "$4"); }
newest() { on agent-1 ls "$(on admin grant reel --to agent-1 --reads 9)" | xargs; }

# The on-demand mirror finds its cache whole.
pid=$(jq '.nodes[] | select(.name == "peer-2").pid' homes/cluster.json)
kill "$pid"
await test ! -e "/proc/$pid"
on peer-2 serve --metrics 127.0.0.1:9100 &
has_cache() { curl -fsS 127.0.0.1:9100/metrics | awk '/^countdown_peer_cache_bytes/ { n = $2 } END { exit n < 2560000 }'; }
await has_cache

# Only the full mirror has these bytes of the first version.
await reads first.cap withdrawn.exr withdrawn.exr 40
await reads first.cap sh010/plate.exr sh010/plate.exr 40

# Neither top-up would pay for a fresh start.
await reads follows.cap renders/frame.exr frame 40
on admin top-up "$(<half.cap)" --reads 1
await on agent-1 get "$(<half.cap)" half
cmp half/movie.mov reel/movie.mov
on admin top-up "$(<writes.cap)" --writes 2
await on agent-1 put "$(<writes.cap)" daily.mov --path renders/ --wait
await reads follows.cap renders/daily.mov daily 2500

# The receiver still knows whose frame this is.
on admin top-up "$(<writes.cap)" --writes 9
fill again 40 >frame.exr
on agent-1 put "$(<writes.cap)" frame.exr --path renders/

# The exclude holds, and an old copy brings back neither the withdrawn file nor the first take.
fill new 40 >reel/new.exr
rm reel/renders/daily.mov
on admin share reel --name reel --wait
on admin share old-copy --name reel || (($? == 2))
[[ $(newest) == "movie.mov new.exr renders/ sh010/" ]]
await reads follows.cap new.exr new 40
reads follows.cap sh010/plate.exr retake 40

curl -fsS "$(jq -r .url link.json)movie.mov" -C - -o fetched.mov
cmp fetched.mov reel/movie.mov
has_both_rows() { (($(on admin audit "$(jq -r .id link.json)" | grep -c delivered) == 2)); }
await has_both_rows
