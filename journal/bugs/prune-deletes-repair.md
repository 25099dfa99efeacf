# `prune` deleted the only good copy of a file that had been repaired

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A file that two versions shared rotted, and `mirror verify` repaired it. After the file had changed, `prune` deleted the repair, though a live capability named the first version.

## Cause

The repair lay in the second version's folder. The first version's record still named the rotten file, and the gate believed that record.

## Fix

A file whose bytes a kept version has goes only once that version's own copy has been read. If that copy is bad, the good one takes its place.

## Test

`prune_gives_a_kept_version_the_good_copy_of_a_file_that_has_rotted` in `tests/cli/pruning/last_copies.rs`.

## Cost

Hashing all that has the size of a kept file would read every deleted frame of a sequence. So the deleted versions' records say which files have other bytes, and only the rest are hashed. After a kill those records may be gone, and the repeat hashes more.
