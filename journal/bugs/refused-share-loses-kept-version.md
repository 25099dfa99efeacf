# A refused `share` made a kept version unreadable

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner's device had stored version 1 as a mirror. She ran `share` on her unchanged folder, was refused, updated the folder and shared it. Version 1 then gave exit 7, with its bytes in her store.

## Cause

A library has one record for a root. Hashing the folder made that root again, and the record then named the folder's files.

## Fix

Before that, the mirror's record is kept beside it, as `ROOT.mirrored`. Reads fall back on it, the checks of earlier versions use it, and `prune` keeps its files. It goes with the version, or when the mirror has it whole again.

An independent tester of the clients then showed the same with no mirror's record. A refused old copy on a stick took over an earlier version, which gave exit 7 once the stick was gone.
So any record that a run replaces is kept as `ROOT.displaced` until that root is published. Reads fall back on it too.

## Tried and dropped

Leaving the mirror's record in place would have broken a takeover, after which `unshare` must count on the folder. Putting it back at the next `share` would leave a gap until then, and the record of a partial mirror cannot serve the newest version.

## Cost and limits

A record that release 0.4 has replaced is not mended while the device is the publisher.

## Test

`sharing_a_folder_of_an_earlier_version_leaves_that_version_its_files_in_the_store` in `tests/cli/mirror_upkeep/own_stores.rs`, and `reverts::an_earlier_version_is_not_left_with_an_old_copy_that_was_refused`.
