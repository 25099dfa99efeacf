# A join said "no majority" beside a majority

## Found by

An independent tester of storms. Another tester saw the same words, and its script was lost.

## How it showed

Among 30,000 joins at slow grantors, ten of ten `join` commands exited 6 after 6 s, though each had a place in a queue.
On the link alone the same words came with no crowd: a join gives each grantor 3 s and tries the leader last, so two frozen followers used up its time before it had dialled the third.

## Cause

A join got its two minutes only after a grantor had turned it away. Otherwise, having no connection after 6 s counted as having no majority.

## Fix

A join goes on, for up to two minutes, while some grantor works, has yet to be tried, or has a machine that answers while no other says that there is no majority: see [the rule](../evidence-for-a-refusal.md).
That alone still failed 6 of the 10, after 18 s. A full backlog drops dials as a dead machine does, so a join that has once met a slow grantor now keeps its two minutes. A dial that ends after a long wait in a listener's queue counts as such, however it ends.
Grantors that are all down or out of reach still end it after 6 to 10 s. Grantors that are all frozen look like a crowd, and now cost it the two minutes.

Still open: with debug builds on a busy machine, 1 of the 10 then gave up after 20 s. That was not traced; perhaps all of its dials were dropped. Eight waited their two minutes, and were told "overloaded".

## Test

`a_join_says_no_majority_only_once_every_grantor_has_failed_it` in `crates/link/tests/stories.rs`.
