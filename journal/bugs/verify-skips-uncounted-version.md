# `mirror verify` does not check a version for which the mirror does not count

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Under release 0.4 a mirror had copied a granted version late, or had been removed and added again. It served that version, though `versions` did not count it. After the upgrade a file of it rotted. `mirror verify` exited 0 and repaired nothing.

## Cause

Checks and repairs go by what the ledger says that a mirror holds, and that release did not note these.

## Fix

A mirror [takes up every granted version](../wanted-versions.md), and then counts for it. The holder's live capability gives it the right to read that, so the mirror's own word is not needed.

## Test

`a_verification_repairs_a_granted_version_that_the_mirror_had_without_counting_for_it` in `tests/cli/mirror_upkeep/granted_versions.rs`.
