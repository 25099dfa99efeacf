# A full home fails a large edit grant

Area: access. State: open.

## Found by

An independent tester of the fixes to the core, after release 0.8.

## How it shows

`grant --edit` to over 256 holders fails on an owner whose home's disk is full. Release 0.8 granted. The grant is two requests, and the last one's file must now list the other. That needs a block, where the empty files did not. A smaller grant still works, as does one from a home that takes no file at all.

## Cause

From reading. `settle` (`crates/client/src/requests.rs`) fails if `Record::list` cannot write. Nothing is confirmed by then, so it could go on as a home with no records does. It came with [the fix for a killed grant](killed-edit-grant-leaves-a-part-live.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A home that is full or read-only is no reason to refuse a grant.

## Test

`scripts/known-bugs/access/full-home-fails-a-large-edit-grant.py` is expected to fail.
