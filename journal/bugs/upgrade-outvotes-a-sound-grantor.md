# The upgrade from 0.6 stopped a sound grantor as outvoted

Area: grantors. State: fixed.

## Found by

CI under load, in `three_grantors_of_format_7_that_died_with_reserves_out_open_whole`. The bug was never released.

## How it showed

The three grantors did not come to agree within 60 s. The one with the latest snapshot had stopped: "its ledger differs from the majority's at position 267". Played 96 times on a busy machine, the test failed 35 times.

## Cause

Replicas hash their ledgers at marks in the log. While they replay an earlier format, a new part holds only what came after each one's own snapshot, and the upgrade then clears it. So such marks must be skipped. The guard named format 6, and nobody moved it when format 8 came. The part that differed is probably the new index of the audit trail, which is filled during replay.

The first guess was that this index differed after the upgrade. It does not, since the upgrade builds it anew.

## Fix

The guard asks whether the present format's rules are in force, so the next format needs no change there.

## Test

`only_a_mark_of_the_present_format_is_hashed` in `crates/grantor/src/digest/mod.rs`, and the test that found it, which then passed 48 of 48.
