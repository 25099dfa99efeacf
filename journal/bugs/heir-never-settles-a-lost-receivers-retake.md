# An heir never settled a lost receiver's retake

Area: writes. State: fixed.

## Found by

An independent tester of the grantors under faults.

## How it showed

A receiver's machine was lost during a retake, and a new device shared its disk. Neither take was published. The confirmed one stayed hidden in `.countdown/.received`.

## Cause

`share` left out the unsettled deliveries of every device, but only a device's own `serve` settled them. It was new since release 0.6, which published the retake.

## Fix

`share` and `receive` settle the deliveries of a device that is no longer an owner, by what the newest version has. Such a device can no longer publish, so that answer is final. One that is still an owner may only be cut off, with its version undecided, so its files are left alone.

## Test

`tests/cli/writes/leftovers.rs`, `an_heir_finds_all_of_a_lost_receivers_last_delivery_or_none`.
