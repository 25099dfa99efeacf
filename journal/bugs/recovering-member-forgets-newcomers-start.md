# A recovering member did not store the start of a newcomer that it did not know

Area: grantors. State: fixed.

## Found by

The recovery model, once it had the rule for a stranger's start and a history that begins after a replacement. No real run showed it.

## How it showed

Member 1 misses the replacement of 2 by 3, and reboots. It has finished its survey and is copying. Now 3's home moves, and recovers by asking everyone.
1 answers, and stores nothing. 0 and 3 acknowledge an entry. Then 1 and the old home of 3 are a majority that lacks it. That takes 10 steps after the replacement.

The real grantor learns the members that its survey names, which the model leaves out. So there the whole replacement and the move must fall between 1's last survey and
its first vote, as during a pause or a long copy, and 1 must later be told of 3 by `grantor add` or a snapshot.

## Cause

A recovering member was excused because "it hears every table before it votes". It hears them only in a survey, and it may have made its last one.

## Fix

Every member without a majority stores a stranger's own start, trusted or not. That removes a case. The bound of 32 starts is unchanged, and a stranger that knows the group's id
can now also fill that table at a recovering member.

## Test

`a_member_that_missed_a_replacement_must_store_the_newcomers_start` searches 147,001 states, and finds the loss if either kind of member is excused.
`a_recovering_member_stores_the_start_of_a_newcomer_that_it_does_not_know` in `crates/grantor/tests/group/replaced.rs` failed before the fix.
