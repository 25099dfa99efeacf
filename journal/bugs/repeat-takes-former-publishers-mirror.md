# A repeated `mirror add` took a former publisher's mirror away with the leaver

Area: access. State: fixed.

## Found by

An independent tester of the fixes to owners and removal.

## How it showed

Removing the co-owner that had repeated it dismissed the mirror, and its delivery could not be read.

## Cause

That mirror has no giver, so the one who repeated became the only one.

## Fix

A repeat adds no giver to an appointment that has none.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `a_former_publisher_stays_a_mirror_when_one_who_asked_for_that_again_leaves`.
