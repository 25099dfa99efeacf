# A standing `--allow-revert` drops a lost owner's version

Area: restore. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

After the backup, Ben publishes a final and a new frame. His machine and the grantors are lost, and a mirror has his version. After the restore, a script runs its usual `share --path nightly.txt --allow-revert`. That option, given for one file, also answers the question about Ben's version. The share goes back to the backup at all his paths, with exit 0 and no word of it. The mirror sets his files aside.

## Cause

From reading release 0.8. The question in `crates/publisher/src/later_work.rs` takes any `--allow-revert` for its answer.

## Fix

None has been tried yet. The rule that a fix must keep:

> An option answers only the question for which it was given.

## Test

`scripts/known-bugs/restores/standing-allow-revert-drops-a-version.py` is expected to fail.
