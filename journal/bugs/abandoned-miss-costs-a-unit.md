# A miss that is given up can cost a unit

Area: on-demand. State: fixed.

## Found by

A reader of the promises, who saw that [a fix](abandoned-misses-never-forgiven.md) had weakened one: "a request that fails costs nothing". The promise has its old words again.

## How it shows

Twenty readers are killed while an on-demand mirror fetches for them. Four reads are then served, and nine are charged.

## Why it has no fix

A mirror must fetch before it can send a byte, and cannot know who will hang up. So after 16 misses that were given up, it must refuse the next, fetch without bound, or be paid. Each breaks a promise.

| Way | Outcome |
|---|---|
| Refuse | Release 0.4 did. A killed job shut its capability out of the mirror |
| Forgive with time | Built. It let 39 pieces in for 19 reads |
| Send the reader to a full mirror | Built, for reads that were sent away. [A farm may reach none](sent-away-misses-shut-a-job-out.md) |
| Be paid for all but eight | Kept. A count is never passed, and a leaf never pays for more than it caused |

Misses that the holder did not give up are [waived](refused-misses-are-charged.md).

## Fix

[An unpaid piece takes no room in the cache](../unpaid-pieces.md), so nothing has to be collected.

## Test

`a_holder_that_asks_and_hangs_up_leaves_at_most_16_pieces_and_pays_nothing_later`, in `tests/cli/on_demand/faults.rs`.
