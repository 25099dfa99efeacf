# Revoked childs units are called used up

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A paused peer holds 46 unspent units of a revoked child. A read under the parent exits 5, "used up", in place of 6. The units are free once the peer wakes.

## Cause

`counts/src/counts.rs`, `is_exhausted`, sees only `free` and `outstanding`.

## Fix

[One rule](../units-that-may-return.md) says which units may yet come back to a count, and which commands need them. A count that awaits any is not used up.

## Test

`a_count_is_used_up_only_once_its_revoked_childs_units_are_gone`, in the ledger's `returning.rs`.
