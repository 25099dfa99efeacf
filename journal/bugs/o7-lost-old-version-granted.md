# Rot in an earlier version was never found, and that version was still granted

Area: mirrors. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

A file that only version 1 had rotted at one of two mirrors. `mirror verify` passed, so the other mirror was dismissed. Version 1 was then granted, and its read exited 7.

## Cause

Verification, the background pass and repairs covered only the newest version. The ledger could not be told that an earlier one was lost.

## Fix

All three cover every version that the mirror is said to hold. One that cannot be repaired stops counting, and `mirror verify` says so ([the rule](../earlier-versions.md)).

## Test

`tests/cli/mirror_upkeep/earlier_versions.rs`, and `a_damaged_version_is_no_copy_but_may_be_repaired_by_the_mirror_that_held_it` in `crates/ledger/tests/ledger/copies.rs`.
