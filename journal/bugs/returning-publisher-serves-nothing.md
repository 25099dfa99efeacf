# A dismissed publisher shared its folder again, and nobody served it

Area: publishing. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The publisher lost its ownership and its appointment, and was made an owner again. `share` exited 0, and `grant` then said for ever to share it again.

## Cause

`share` publishes nothing if the version and the publisher are the same, and only publishing appoints the publisher.

## Fix

It also publishes if the device has no appointment.

## Test

`a_dismissed_publisher_that_is_an_owner_again_serves_what_it_shares_unchanged` in `tests/cli/receipts/endings.rs`.

## Tried and dropped

Appointing it when it is made an owner. That says nothing of whether it still has the files, and misses a share that closed as it passed to its publisher.

## Cost

One more question when a `share` finds nothing new.
