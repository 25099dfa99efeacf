# A private `.countdownignore` stops a `revert`

Area: publishing. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

A share's `.countdownignore` lists itself, as the manual advises for private patterns. A second owner, with no folder, runs `revert` while every peer is on. It exits with 2, and says to copy that file into `HOME/no folder`, or to add an option that `revert` lacks. Any owner is to be able to revert, with no folder.

## Cause

From reading release 0.8. `Revert::run` in `crates/publisher/src/revert.rs` needs the file's text, and has no folder to put it in.

## Fix

None has been tried yet. The rule that a fix must keep:

> Any owner can revert, with no folder.

## Test

`scripts/known-bugs/history/private-ignore-file-stops-a-revert.py` is expected to fail.
