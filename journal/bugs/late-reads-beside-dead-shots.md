# Reads of living shots are late after a third of the mirrors die

Area: reading. State: open.

## Found by

`shots_whose_copies_are_all_dead_hold_up_no_other_shot`, in `testing/sim/src/farm.rs`. It passed when it was written for [keeping homes](../keeping-homes.md), and failed once other changes to refills and routes had joined it. We have not found which one.

With its seed, 1.29% of the reads are late, where the limit is 0.1%. None is refused. They belong to two jobs of twelve, begin 1.5 s after the kill, and wait for up to 1.8 s. Both jobs also read shots that have no copy left.
Seeds 2, 3 and 4 have no late read, and nor has this seed with nearer grantors.

## Tried

We guessed that a mirror is avoided for one dead shot. Sparing every peer that had served within a second gave 0.37%. That still fails, and readers already had such a rule, so it was dropped.

The next suspect is that reads of dead shots go to peers that are not homes, where their lines recall the homes' reserves.

## Test

That test is an expected failure, with the same seed, load and limit.
