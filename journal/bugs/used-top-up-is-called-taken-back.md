# A top-up that was used is called taken back

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A job had just used about 90 reads of a leaver's top-up. `remove --wait` said that all 100,000 were taken back, and the capability stayed live.

## Cause

Reads that a peer had yet to report counted as unused. When the report came, they were written off in silence.

## Fix

Such a count [pays with other free units, or is revoked](../reach-of-an-ending.md#a-debt-that-was-served). `remove` asks about the top-ups after its wait, and without a wait says that the fate is open.

## Test

`a_wait_covers_the_revocation_for_a_top_up_that_turns_out_to_be_used`, in the ledger's `endings/reach.rs`.
