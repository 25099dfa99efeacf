# No majority was called overloaded

Area: network. State: fixed.

## Found by

The journal had it, untraced, after three failed mends. An independent tester of storms traced it.

## How it showed

With both followers dead and reads coming, 99.7% of refusals said "overloaded" for as long as the outage lasted.

## Cause

A leader answers a batch before it commits, and the link took each answer for a sign of a majority. The answers also kept pings away, and idle paths were pinged only every 5 s.

## Fix

Only a commit, or the reply to a call, shows a majority. While a commit has been owed for 200 ms, every grantor is pinged that often: see [the rule](../evidence-for-a-refusal.md).
A pong gives a merger a last moment to answer. That now counts from when its answer is overdue, since these pings can come sooner.

The fault audit then found two more. A read gave one peer's early "overloaded" although others had since said "no majority": the newest word now counts.
And late word of an old commit ended the pings while later batches were still owed theirs. The first version also set no timer for them, so they began only with the next event.
A peer can still say "overloaded" in an outage's first two seconds or so, until silent grantors have been silent for one.

## Test

`a_leader_that_answers_batches_and_commits_none_is_asked_whether_it_has_a_majority` in `crates/link/tests/stories.rs`. `word_of_an_earlier_commit_does_not_end_the_doubt_about_a_later_one` is beside it, and `a_peers_early_word_of_overload_gives_way_to_a_later_one_of_no_majority` in `crates/client/tests/client/waiting.rs`. The fault audit has the round `no_majority_beside_the_leader_twice`.
