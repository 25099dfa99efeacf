# Second owner fills the servers home

Area: mirrors. State: open.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

A second owner publishes one frame. The server then copies its own folder into its home, until that disk is full. Its `share` exits 1, and `put` can exit 6. docs/mirrors.md warns of the copy, but no command does.

## Cause

`shares.rs`, `become_publisher` makes a mirror that has not adopted its folder, and has no limit. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/studio/second-owner-fills-the-servers-home.py` shows it.
