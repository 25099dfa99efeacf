# A removal dismisses the only copy of a whole folder that was deleted

Area: mirrors. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A whole folder is shared with `--wait`, and deleted. The owner that appointed the only mirror is removed. Reads exit 6 until `mirror add`. The mirror keeps its files.

## Cause

The ledger [takes a whole folder to stay](removal-dismisses-the-only-copy.md), and a removal asks no peer.

## Fix

None. Counting every `--wait` as leaving the files was weighed, and not built. A leaver's mirror would then go on getting new versions of most shares, which is worse than a refusal.

## Test

`scripts/known-bugs/operator/leaver-takes-the-only-mirror.py` is expected to fail.
