# A large command was refused as overloaded while its slices committed

Area: grantors. State: fixed.

## Found by

The test `a_replica_whose_snapshot_was_taken_among_several_sweeps_works_after_a_restart`, which failed now and then under load.

## How it showed

Six copies of the test on two cores all failed. Timing each command showed that it was a grant to 20,000 holders, which takes 40 commits. With commits of 250 ms it is refused after 6 s on an idle machine too. It then takes effect, and its sender never learns the ids.

## Cause

A call had 6 s from when it was made, however far it had got.

## Fix

After a second, a grantor that sees the command's slices commit says so. The device sends it again, and its 6 s begin afresh. A command that makes no progress ends as before.

## Test

`a_command_of_many_slices_is_answered_for_as_long_as_they_commit` in `crates/grantor/tests/group/trouble.rs`.

The first test then failed in another place: it gave 3,400 entries of sweeps 60 s, which a busy machine can need. It now waits for each entry, and allows 5,000.
Before that change, and with a small part of one core for three grantors, 2 copies of 6 were still refused as overloaded. That was not traced.

## Wrong guesses

The eight revocations that the test is about were suspected first.

## Cost

A long command is sent once a second. The wire has one more reply.
