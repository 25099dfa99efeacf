# `get --replace` overwrites a mirror's only copy of a tagged file

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

A second owner adopts its folder and becomes the mirror. A version is tagged and verified. The owner later catches up with `get --replace`, which exits with 0 and overwrites the tagged file.

## Cause

`--replace` gives up the files that the device serves for tagged and granted versions. That is right for a user's own shared folder, but other owners count on an adopted one.

## Fix

In a folder that was adopted as a second copy, `--replace` spares those files and says so. They go once the tag or the grant has.

Moving them into the store first would let the folder catch up at once. A mirror can be asked to store only files of the newest version, so that needs a new message, and was not built. An edit by another program still destroys such a file.

## Test

`get_replaces_no_tagged_file_in_a_folder_that_a_mirror_has_adopted` in `tests/cli/pruning/confirmed_copies.rs`.
