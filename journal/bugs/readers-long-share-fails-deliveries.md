# A reader's long share fails deliveries

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

An owner whose Unix user can only read the folder ran a `share` that hashed for over 40 s. A `put` there exited 6.

## Cause

The holder of a turn shows life by touching the lock's file, and that user may not. A waiter took it for suspended after 30 s.

## Fix

A holder that cannot touch the file takes and drops a shared record lock on it, which needs only the right to read. Waiters look at both signs. Leaving such a user out of the turn would let it publish a delivery that is then taken back. A file that all may write would let any user fill the disk.

## Test

`tests/cli/writes/turns.rs`, `a_put_outlasts_the_long_turn_of_a_user_who_may_only_read_the_folder`.
