# Cut frames in `--path` stop the update of the rest

Area: get. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A copy is kept with `get --delete --path a b/f.####.exr@1-2`. The owner cuts `b`, and withdraws a file of `a`. The update exits 3 and changes nothing, so that file stays.

docs/get.md: an update brings the rest. A cut folder whose name the owner spelled in Unicode form NFD stops it too. Both are what [the fix for a cut shot](cut-shot-stops-an-update.md) left.

In release 0.6 too: yes.

## Cause

`list_unless_cut` drops only `scope.paths()`, and keeps all of `scope.frames()`. It also looks in DEST for the name in form NFC, where the copy has the spelling of the owner. 3 of 3.

## Fix

A sequence is passed over like a path, if the copy has one of its frames and the version has none. The copy is searched in either Unicode form. The update names what it passed over, and exits with 3, once the rest is done.

## Test

`nor_do_cut_frames_or_a_cut_folder_that_its_owner_spelled_in_another_form` in `tests/cli/copies/updates.rs`.
