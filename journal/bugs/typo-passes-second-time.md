# A mistyped `revoke --path` passed when it was repeated

Area: access. State: fixed.

## Found by

An independent tester of the fixes to roles. [An earlier fix](admin-revokes-mistyped-path.md) brought it.

## How it showed

An owner with no copy typed `sh10` for `sh010`, and got exit 3. Every repeat gave exit 0, also for `access` and for an administrator, while the vendor read on. It took an earlier version that only a mirror of one folder held.

## Cause

To list that version, the owner granted itself the path as it was typed. That grant then counted as proof of the spelling.

## Fix

A grant of the largest count that an owner made to itself proves nothing. Its other grants to itself were checked when they were made, and still count.

## Test

`the_grant_that_looked_for_a_mistyped_path_is_no_proof_of_it` in `tests/cli/receipts/endings.rs`.
