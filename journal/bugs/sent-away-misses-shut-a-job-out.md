# Misses that were sent away shut out a job that reaches no full mirror

Area: on-demand. State: fixed.

## Found by

An independent tester of the core. It came with [the fix of a double charge](moved-reads-pay-twice.md), which named it as a cost.

## How it showed

A farm reached only its on-demand mirror. A job was killed during slow fetches. After the link had healed, every miss under its capability said that no peer was reachable.

## Cause

The mirror left those misses to a full mirror that it could reach itself, and the reader never came back to say that it could not.

## Fix

A read that has left an on-demand mirror and reaches no copy goes back once. The mirror takes a read that comes back as proof that there is no full mirror, and fetches.
With the mirror's half alone, the first read still failed. The script of the double charge still gets all 160 files.

## Cost

Such a leaf [pays for up to eight of the misses that it left](abandoned-miss-costs-a-unit.md). So does one that is shut out, and reads one place twice.

## Test

`a_read_that_reaches_no_copy_goes_back_once_to_the_mirror_that_sent_it_away` in `crates/client/tests/client/homes.rs`, and `a_leaf_whose_read_comes_back_is_not_shut_out` in `crates/on-demand/src/readers.rs`.
