# `diff` and `log` of a wrong path say that nothing changed

Area: command. State: open.

## Found by

An independent tester who worked a studio's week from the manual, on release 0.8.

## How it shows

A frame has changed since version 1. The supervisor asks `diff --path` about it by the path that the studio's scripts use, through the link `latest`, then by its path on the server's disk, and then with a typo. Each time `diff` prints "0 changes" and exits with 0, and `log` lists no change. `revert` exits with 3 for the typo.

## Cause

From reading release 0.8. `open` in `src/commands/history.rs` never checks that a path matches anything. `revert` does.

## Fix

None has been tried yet. The rule that a fix must keep:

> A path that matches nothing is an error.

## Test

`scripts/known-bugs/history/diff-of-a-wrong-path-says-no-change.py` is expected to fail.
