# Crash exhausts a teams passes

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

Six members read under `--passes 6`. One peer is killed once. It forfeits 288 units, the margin is 179, and 100 files cannot be read.

## Cause

`src/commands/issue.rs`, `reads_for`, and `model/src/limits.rs`, `most_forfeited`, allow for one line. Each member has its own.

## Fix

The margin allows a window for each of the team's devices. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_a_teams_passes_outlast_a_crash` in `python/tests/test_passes.py`.
