# Revoked childs units are called used up

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A paused peer holds 46 unspent units of a revoked child. A read under the parent exits 5, "used up", in place of 6. The units are free once the peer wakes.

## Cause

`counts/src/counts.rs`, `is_exhausted`, sees only `free` and `outstanding`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/revoked-childs-units-are-called-used-up.py` shows it.
