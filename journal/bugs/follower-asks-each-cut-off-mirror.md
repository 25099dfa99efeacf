# A follower waits at each cut-off mirror for a file that was overwritten

Area: on-demand. State: fixed.

It cost time, and no right answer.

## Found by

[The seventh audit](../seventh-audit.md), with waits of up to 10 s. Its check was repeated once after [the other stalls of mirrors were mended](../stalled-mirrors.md): `lagging`, seed 9120, at a load of 180.

## How it shows

Two mirrors of seven at a time had lost the publisher. Three followers stalled for 4.1 to 5.7 s, and the longest read took 7.6 s. No check of safety failed.
The case of a publisher that is away was not repeated.

## Cause

In the one follower's record that was read, most slow reads ended as "replaced". Mirrors held them in turn, for 1 to 2 s each, and said "not here" or "still fetching" where "no source" was due.

By the code, `Fetcher::reach` counts every peer that answers as a source, also one that has just refused this very fetch. So a cut-off mirror waits out its second for the publisher.

## The fix

A script cut four mirrors off and read twice. With no mirrors a refusal takes 2.1 s, as any follower waits 2 s for a next version. These are single runs on a busy machine.

| Change | First refusal | Second |
|---|---|---|
| None | 6.0 to 6.9 s, and once "no peer" in place of "replaced" | |
| A peer that has refused a fetch is no source of it. The publisher's "replaced" outranks a mirror's "no source" | 4.8, 5.3 | 2.7, 2.4 |
| And: a read that joined a fetch for another mirror has only that fetch's sources. The 400 ms for a mirror's own copy count from when the publisher fell silent, and not anew for each read | 3.8, at a load of 240 | 3.0 |

The last two causes showed only in a log of each refusal, which the client now writes at the level `debug`.

## Tests

`mirrors_that_have_refused_a_fetch_are_no_sources_of_it` and `the_publishers_word_that_a_file_is_replaced_outranks_mirrors_with_no_source`, in the client's tests, replace the script, which timed real processes.

The audit's check ran twice more, with seed 9120 for 40 s. On reserved cores no follower stalled, and it failed only because one first read of 51 was late.
On overloaded cores two followers waited 3.2 and 3.5 s, and a tenth of all steady reads were late too. No check of safety failed.
