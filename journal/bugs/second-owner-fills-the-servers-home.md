# Second owner fills the servers home

Area: mirrors. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

A second owner publishes one frame. The server then copies its own folder into its home, until that disk is full. Its `share` exits 1, and `put` can exit 6. docs/mirrors.md warns of the copy, but no command does.

## Cause

A former publisher is a mirror that has adopted no folder, and has no limit.

## Fix

[A copy that nobody asked for leaves room](../unasked-copies.md). If it does not fit, the device makes none, and `mirror list` advises `mirror adopt`.

## Test

`no_owner_fills_its_home_because_another_has_published` in `tests/cli/mirror_upkeep/limits.rs`.
