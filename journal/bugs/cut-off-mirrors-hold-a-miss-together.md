# Several on-demand mirrors that are cut off hold a miss for seconds

Area: on-demand. State: fixed.

## Found by

A simulated test that [gave an eased test its limit back](../limits-put-back.md).

## How it showed

Three on-demand mirrors reach each other, but not the publisher, which the reader does reach. A read took 1.57 s. The limit that [one such mirror](cut-off-mirror-holds-miss.md) is held to is 0.9 s. A follower heard only after 6.2 s that the file was overwritten, against a limit of 4 s.

## Cause

A log of the simulation's refusals showed three.

1. A mirror that fetches through the chosen one spares the publisher for half a second after that one says "no source". It did not even dial the publisher meanwhile, so it took the publisher for a source, and held its reader for 0.7 s.
2. The reader asked every on-demand mirror before the publisher, and each began a fetch.
3. After the publisher's refusal, a read ended only when no mirror could be asked. A mirror may be asked again after 100 ms, so among three one always could.

## Fix

| Rule | With only this one left out |
|---|---|
| A publisher that is spared after "no source" is dialed or pinged | The miss took 1.56 s, and the refusal 4.07 s |
| Three mirrors with no source speak for the rest. A long read is then only offered to the publisher | A read asked all of 30 mirrors |
| "No source" is final for a read once the publisher has refused that file | The refusal took 4.5 s |

An earlier attempt turned to the publisher after the first mirror's word. It was not kept: one cut-off mirror among many would send its short reads to a laptop, which cannot decline those. Now it takes three.

## Test

`three_cut_off_mirrors_hold_a_miss_no_longer_than_one` and `three_cut_off_mirrors_hold_a_refusal_no_longer_than_one` in `testing/sim/src/publishers.rs`, with their limits unchanged. `three_mirrors_with_no_source_speak_for_the_rest` and the two after it in `crates/client/tests/client/thin_link.rs`.
