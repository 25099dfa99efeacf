# A second owner cannot share beside a farm

Area: publishing. State: open.

## Found by

An independent tester of load and size, on release 0.8.

## How it shows

A show has 20,000 files. Ten jobs each deliver a frame a second. A second owner edits one file, and runs `share`. No delivery touches that file. But each try goes over the whole folder, and then finds that a delivery came first. So a `share` that takes under a second runs for minutes.

## Cause

From reading release 0.8. `publish_quietly` in `crates/publisher/src/publish.rs` starts again from the whole folder whenever a delivery came first, and nothing makes the receiver wait.

## Fix

None has been tried yet. The rule that a fix must keep:

> Every publisher gets its turn.

## Test

`scripts/known-bugs/limits/second-owner-cannot-share-beside-a-farm.py` is expected to fail. It is heavy, so CI does not play it.
