# `remove` dismissed the only copy, if the leaver had made that mirror an owner

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Another owner had appointed the mirror. After the removal, the newest version could not be read. Release 0.4 did not have this.

## Cause

The guard for the only copy was in the judging of a mirror's role. Ending an ownership dismissed the device by a way of its own.

## Fix

Every role that ends with its giver passes `withdraw`. A device that loses its ownership in a removal stays a mirror if another owner made it one.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `an_owner_that_the_leaver_added_stays_a_mirror_if_another_made_it_one`.
