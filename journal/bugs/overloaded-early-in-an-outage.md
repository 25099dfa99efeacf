# A read was told "overloaded" in an outage

Area: network. State: fixed.

## Found by

The fault audit, once it judged the reason of every refusal.

## How it showed

With seed 101, reads were told "overloaded" 2.1 to 2.6 s after the majority was lost. The audit allows 2 s. Playing only the rounds without a majority showed it in each of three runs, once after 3.4 s.

## Cause

There were two, found by logging what each peer's link heard.

1. The link took any reply to a call for a sign of a majority. But a grantor answers for routes and for named roots without one, and mirrors ask for those all through an outage.
   Each such reply undid the grantor's own "no majority" until its next pong. A read that heard "overloaded" in that gap could pass it on 750 ms later.
2. With that mended, one peer still said it for 2.6 s, only while a follower was frozen. A path counted as working on its last word until it was found silent. That takes up to 3 s where a welcome has sat out an earlier pause. The peer's round trips were not logged, so this cause is inferred.

## Fix

Only a commit, a probe or the grantor's own word shows a majority. After any other reply, a grantor that had said it has none is pinged again.

When the grantor that gets the work says that it has lost its majority, what the others said earlier no longer counts. They are pinged at once. A peer with work goes on pinging them every 200 ms while that lasts.

## Cost

One ping for each such reply, and one for each other open path when the majority goes.

## Test

`an_answer_to_a_question_shows_no_majority_but_has_the_grantor_asked_again` and `a_leaders_word_that_it_has_no_majority_outweighs_what_the_others_said_before` in `crates/link/tests/stories.rs`.
`python3 scripts/fault-audit 101 --only no_majority --repeat 6` plays the case.

## A wrong guess

That a peer simply needs over 2 s to tell a lost majority from a slow one. The logged peers knew after 0.8 s, and then forgot.
