# A `prune` that could not finish stopped a mirror from copying

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

One bit flipped in the record of an old version that a capability named. After the next `prune` the mirror never copied again.

## Cause

Each attempt began with the deletion, and ended if that failed. A mirror could report only that all was done, or that it had failed.

## Fix

The copy goes on. If the deletion fails again after it, the mirror reports `Unpruned`: the version counts as held, `share --wait` succeeds, `prune` fails with the reason, and `mirror list` shows it. The request stands.

## Test

`a_prune_that_fails_is_reported_and_stops_no_copy` in `tests/cli/mirror_upkeep/carrying_on.rs`.

## Tried and dropped

Passing over the damaged record would delete files that only it names, or else call a deletion done that was not.
