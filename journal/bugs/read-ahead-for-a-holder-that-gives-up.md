# A mirror reads ahead for a holder that gives up its misses

Area: on-demand. State: fixed.

## Found by

The project's own test of the bound on unpaid fetches, beside other load.

## How it showed

The cache held 121 pieces for 27 paid reads, where the bound allows 43. The test failed in 12 of 32 runs, 16 at a time.

## Cause

Each served read earns pieces of reading ahead. Since a holder pays for misses that it gave up, this one had served reads, and asked for pieces in order. That was worked out by reading, and the fix bears it out.

## Fix

Nothing is read ahead for a leaf that has given up more than its eight free misses, for as long as the mirror remembers that leaf. An honest reader that was interrupted so reads on more slowly there.

## Test

`on_demand::faults::a_holder_that_asks_and_hangs_up_causes_at_most_16_fetches` in `tests/cli`, unchanged. It then passed 48 times of 48.
