# A join said "no majority" beside a majority

Area: network. State: fixed.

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
Grantors that are all frozen look like a crowd, and now cost it the two minutes.

With debug builds on a busy machine, 2 of the 10 still gave up after 20 s. Their logs showed why. Their dials to two grantors were dropped. The third welcomed them, had no time for the join, and hung up on them as strangers after 10 s. That counted as a third failure.
A grantor that hangs up after over 3 s, and has not denied its majority, now counts as a crowd. A join also no longer gives up while a grantor's machine has taken a dial that is still under way.

Then 1 of the 10 gave up after 9 s, as all three of its dials had been dropped. Silence is no evidence, so a join now goes on after such a dial too, until some grantor says that there is no majority.

## Cost

A join at grantors whose machines give no answer at all, as behind a firewall, takes two minutes to fail. It took 9 s. Refused dials still end it after 6 s.

## Test

`a_join_says_no_majority_only_once_every_grantor_has_failed_it` and `a_join_keeps_its_place_in_a_queue_and_its_time_if_it_is_hung_up_on_after_a_long_wait` in `crates/link/tests/stories.rs`. `a_join_whose_dials_nothing_answers_goes_on_until_a_grantor_denies_its_majority` is beside them.
