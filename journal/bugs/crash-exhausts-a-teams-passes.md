# Crash exhausts a teams passes

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

Six members read under `--passes 6`. One peer is killed once. It forfeits 288 units, the margin is 179, and 100 files cannot be read.

## Cause

`src/commands/issue.rs`, `reads_for`, and `model/src/limits.rs`, `most_forfeited`, allow for one line. Each member has its own. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/crash-exhausts-a-teams-passes.py` shows it.
