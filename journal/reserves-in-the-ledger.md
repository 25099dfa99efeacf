# Reserves in the ledger

## The problem

A line may now hold hundreds of units, its *reserve*, and spend only its *allowance* between two checks. The first model of that had one leaf and honest peers.
Fences, pooled counts, debts and liars had been argued only on paper. So they got a model of their own before any code: `testing/state-search/src/reserves.rs`.

## What the model found

**A hole in the design: a debt with a later top-up.** When an owner's top-up is taken back, what is not free becomes a debt, and its receipt counts the windows.
The design stopped the lines, and assumed that the rest of their reserves would come back and pay. But a count that is topped up while in debt pays last: only what it owes beyond all that is out.
So the reserve came back, paid nothing, and was granted again. That takes 11 steps, and at full size it passes a receipt of 18 by hundreds.

| Rule | Result |
|---|---|
| As designed | Fails in 11 steps |
| What a stopped line gives back pays at once | Our first guess. It held with one debt, in 466,000 states, and failed with two, in 11 steps. Reads that were served and not yet reported counted as units that may come back |
| **A top-up puts off no debt while a stopped line is open under the count** | Holds in every search |

The price is that such a top-up first pays the debt, as it did in release 0.5. Lines stay stopped for a few milliseconds, unless their peer is silent. [A later rule](units-that-may-return.md#a-debt-on-a-stopped-line) has ended that price.

**Two rules that the design lacked**, each now a planted bug:

- A count in debt gives no new reserve. Otherwise a repeated receipt says too little (13 steps).
- An advance adds its units to the allowance, and renews nothing. A deposed leader may send one after a revocation (7 steps).

**A rule that no promise needs.** We planted "a stopped line gets more units", and no search found it, since the mark still withholds every renewal. The rule stays, because such a line would never close.

## Sizes

The first version had 1.4 M states for a fence and 16.7 M for a debt, which took over a minute. Three changes took those to 31,000 and 265,000: a check is answered at once, an update with no news is dropped,
and booked returns are taken out of the totals. Twelve searches hold, in 5.1 M states, and twelve planted bugs are found in 3 to 13 steps.
