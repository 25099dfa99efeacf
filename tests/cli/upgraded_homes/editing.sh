#!/usr/bin/env bash
# `editing.sh PROGRAM ARCHIVE` starts what `record-editing.sh` stored, and has the artists go on.
set -euxo pipefail
program=$1
source "$(dirname "$0")/stage.sh"
tar -xzf "$2"
start
holds() { cmp "$1" <(fill "$2" 4); }

# Each copy still knows what it had, so the one that is behind sends only its own edit. Unpacking has
# moved both, which raises a question.
await on agent-1 get show copy-agent-1 --delete --adopt
await on agent-2 submit copy-agent-2 --allow-revert -m "tighten it"
holds show/sh010/comp.nk softer
holds show/sh010/roto.nk tighter
fill rival 4 >copy-agent-2/sh010/comp.nk
on agent-2 submit copy-agent-2 && exit 1
holds show/sh010/comp.nk softer
rm copy-agent-2/sh010/comp.nk
on agent-2 get show copy-agent-2 --delete --adopt
[[ $(ls copy-agent-2/sh010 | xargs) == "comp.nk final.mov roto.nk" ]]
holds copy-agent-2/sh010/comp.nk softer

# The receiver knows its files, the history its messages, and the tagged version outlasts a prune.
fill softest 4 >copy-agent-1/sh010/comp.nk
on agent-1 submit copy-agent-1 --wait
grep -q "soften it" <(on agent-1 log show sh010/comp.nk)
on admin prune show --keep 1
on admin revert show --path sh010 --to first
for name in comp.nk notes.txt; do holds <(on admin cat show "sh010/$name") "$name"; done
