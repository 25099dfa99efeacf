# A second outage was blamed on healthy peers

Area: counts. State: fixed.

## Found by

An independent tester of storms, crowds and recovery.

## How it showed

The followers were down for 5 s, twice. In the second outage 888 to 2,639 reads were told that their units were held by peers that do not answer.

## Cause

Every batch that sat out the first outage counted as a sample, so a commit was then allowed 3 s. A read gives up after 1.5 s, and took "parked" for a held window as long as the peer was not yet cut off.
A peer with a stuck reply said the same without looking at the grantors at all.

## Fix

One outage is one sample. Peers are blamed only if a batch has committed since the read came, and none has been owed for 500 ms. While reads wait, a peer asks for a commit at least that often: see [the rule](../evidence-for-a-refusal.md).

## Test

`no_outage_is_blamed_on_peers` in `crates/budget/tests/stories/reasons.rs`. `a_held_window_is_still_named_after_commits_were_slow` guards the other side.
