# No majority was called overloaded

## Found by

The journal had it, untraced, after three failed mends. An independent tester of storms traced it.

## How it showed

With both followers dead and reads coming, 99.7% of refusals said "overloaded" for as long as the outage lasted.

## Cause

A leader answers a batch before it commits, and the link took each answer for a sign of a majority. The answers also kept pings away, and idle paths were pinged only every 5 s.

## Fix

Only a commit, or the reply to a call, shows a majority. While a commit has been owed for 200 ms, every grantor is pinged that often: see [the rule](../evidence-for-a-refusal.md).
A pong gives a merger a last moment to answer. That now counts from when its answer is overdue, since these pings can come sooner.

## Test

`a_leader_that_answers_batches_and_commits_none_is_asked_whether_it_has_a_majority` in `crates/link/tests/stories.rs`. The fault audit has the round `no_majority_beside_the_leader_twice`.
