# `access --low` is wrong after a renewal or a lost top-up

Area: counts. State: fixed.

## Found by

An independent tester of the core, on release 0.8.

## How it shows

A count with 1 of 20 left was not low after `renew`. One with 1,000 of 1,000 was low after an owner who had topped it up was removed.

## Cause

The ledger keeps what a count had after its latest top-up. A renewal did not hand that on, and taking a top-up back did not lower it.

## Fix

Both do, from [format 10](../format-10.md) on.

## Test

In the ledger's tests: `capabilities::a_count_is_as_low_after_a_renewal_or_a_lost_top_up_as_it_would_be_without`.
