# A shot that is cut stops the update of the other shots

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A copy is kept with `get --delete --path sh010 sh020`, and the owner deletes `sh020`. From then on the command exits with 3 and changes nothing, so `sh010` keeps its old frames and a withdrawn file. Take the cut shot out of `--path`.

docs/get.md: `--delete` updates the copy, and a file or folder that cannot be had does not stop the others (R5). A running `get --watch` with the same paths does update `sh010`. Neither deletes the copy of `sh020`, though the capability covers the whole share and so can prove the deletion. In release 0.6 too: yes.

## Cause

`Get::prepare` in `src/commands/get.rs` walks the named paths before the update, and fails at an absent one as at a typo. It does not ask whether the copy's record has that path. The rounds of a watch go through `KeptCopy::update`, which brings the rest and then names the absent path.

## Fix

If a named path is covered by the capability, absent from the version and present in the destination, an update lists the other paths and goes on. It then names the path and exits with 3, as a watch's round does. A path that the destination lacks too is taken for a typo, and nothing changes. So it is for a range of which no frame is left.

The copy of the cut path stays, as it did, since the shot may only have been renamed.

## Test

`a_named_path_that_is_cut_stops_no_other_update_but_a_mistyped_one_does` in `tests/cli/copies/updates.rs`.
