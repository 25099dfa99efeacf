# One bad bit in a receiver's log deletes a published frame

Area: writes. State: fixed.

## Found by

An independent tester, from a lead of a review of the code.

## How it shows

A receiver is killed between a commit and its renames, and that line of its log rots. It serves the frame from the staged file. When the job's capability is revoked, the sweep deletes that file, which was the only copy.

## Cause

The log skips a line that it cannot read, and the sweep took the lack of a step for proof that nothing was committed.

## Fix

The sweep asks the versions, by the same code as `prune`. It leaves a staged file whose bytes are in the newest version, or in one of the last 16 that changed its folders. See [Deleting needs proof](../deleting-needs-proof.md).

The first plan was to stop the sweep after an unreadable line. That misses a flipped digit, which still parses, and a log that was deleted. It also ends at the next write, which drops the bad line.

The frame keeps its staged name, and is served from that. The folder is behind until a `get` or a repeat of the delivery.

## Test

`no_sweep_or_prune_deletes_a_published_file_whose_commit_the_log_has_lost` in `tests/cli/pruning/replaced_files.rs`.
