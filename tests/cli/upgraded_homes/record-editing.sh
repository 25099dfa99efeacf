#!/usr/bin/env bash
# `record-editing.sh PROGRAM ARCHIVE` has two artists edit a share, kills the cluster, and stores it.
# It made `editing-0.8.tar.gz` with that release's program. Never change such an archive.
set -euo pipefail
source "$(dirname "$(realpath "$0")")/recording.sh"
start --peers 1 --agents 2

mkdir -p show/sh010
for name in comp.nk roto.nk notes.txt take.mov; do fill "$name" 4 >"show/sh010/$name"; done
on admin share show --name show
on admin mirror add show --to peer-1
on admin tag show first
on admin receive show
for artist in agent-1 agent-2; do
    on admin grant show --to "$artist" --path sh010 --edit --reads 100k --writes 5k
    on "$artist" get show "copy-$artist" --delete
done

# One artist's edit, rename and deletion are published. The other's copy is behind, and has an edit.
fill softer 4 >copy-agent-1/sh010/comp.nk
mv copy-agent-1/sh010/{take,final}.mov
rm copy-agent-1/sh010/notes.txt
on agent-1 submit copy-agent-1 --delete --wait -m "soften it"
fill tighter 4 >copy-agent-2/sh010/roto.nk
