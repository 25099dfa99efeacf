# A leaver's second machine stayed a mirror by its own word

Area: access. State: fixed.

## Found by

An independent tester of the fixes to owners and removal.

## How it showed

It had repeated `mirror add` for itself. After the removal it was no owner, and still copied later work.

## Cause

Its own word was withdrawn only if it was the sole giver.

## Fix

It is always withdrawn with its ownership.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `an_owner_that_ends_with_the_leaver_does_not_vouch_for_itself_as_a_mirror`.
