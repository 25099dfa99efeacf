# A leader that was committing declared itself stalled

Area: grantors. State: fixed.

## Found by

`mergers_are_back_at_work_two_seconds_after_an_overload`, once one more write at founding had shifted its timing.

## How it showed

With syncs of 80 ms under a flood, the leader applied about 20 entries a second, and after 5 s gave way as one that "cannot commit".

## Cause

One counter ran while nothing had committed since the last beacon, or while Raft's thread had not answered. The two were true by turns.

## Fix

Each has a counter of its own.

## Test

`a_leader_that_commits_and_answers_by_turns_has_not_stalled` in `crates/grantor/src/detector.rs`.
