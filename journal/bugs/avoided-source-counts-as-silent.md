# A mirror said that no source answers, after they had recovered

Area: on-demand. State: fixed.

## Found by

The fault audit, at a load of 330 on 32 cores. Five reads that insisted on an on-demand mirror were refused as `NoPeer`, 4 s after the last fault had healed. Two took 21 ms, which is the mirror's first look at its sources.

## Cause

A source that refuses a read for lack of a majority is avoided for 2 to 30 s. The mirror counted an avoided source as one that does not answer, although its fetch asks that source and is served. So any miss of over 20 ms could be sent away.

The test shows this. That it caused those five refusals is likely, but not proven: a starved source also looks silent. Three of the four sources had left some reader waiting for 50 ms in the second before, and the fourth had not.

## Fix

Only a source that is silent, down or lacks the bytes is out of reach. If all sources answer but have no majority, a miss now waits until its fetch fails, which takes a second.

First the audit was taught to excuse the refusal if every source had stalled. That did not explain this record, so the audit stays as it was.

## Test

`sources_that_are_still_avoided_after_an_outage_are_within_reach`, in the client's `fetching.rs`.
