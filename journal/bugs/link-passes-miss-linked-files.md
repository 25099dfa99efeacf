# Link passes miss linked files

Area: counts. State: open.

## Found by

An independent tester of teams and links.

## How it showed

47 frames are symbolic links to one. The guide's three passes run out after 8 frames.

## Cause

`src/commands/issue.rs` `reads_for` prices a link as `get` pays. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/link-passes-miss-linked-files.py` shows it.
