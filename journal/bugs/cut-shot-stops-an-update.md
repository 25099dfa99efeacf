# A shot that is cut stops the update of the other shots

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A copy is kept with `get --delete --path sh010 sh020`, and the owner deletes `sh020`. From then on the command exits with 3 and changes nothing, so `sh010` keeps its old frames and a withdrawn file. Take the cut shot out of `--path`.

docs/get.md: `--delete` updates the copy, and a file or folder that cannot be had does not stop the others (R5). A running `get --watch` with the same paths does update `sh010`. Neither deletes the copy of `sh020`, though the capability covers the whole share and so can prove the deletion. In release 0.6 too: yes.

## Cause

`Get::prepare` in `src/commands/get.rs` walks the named paths before the update, and fails at an absent one as at a typo. It does not ask whether the copy's record has that path. The rounds of a watch go through `KeptCopy::update`, which brings the rest and then names the absent path.

## Fix

None yet. If the record has the path, update the rest before failing, as a watch does.

## Test

`scripts/known-bugs/clients/cut-shot-stops-an-update.py`, which is expected to fail.
