# Searching the production code, not a description of it

**Partly replaced.** [Checking advances](checking-advances.md) has the searches of today's refills.

## The problem

Random histories can miss a race that needs ten steps in one order. A model written apart from the code finds it, but
only if the model has the same mistake as the code. So the aim was to search the real `Ledger` and `Budget`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Both sides written again, with a window of 2 | Says nothing about parking, recall or the rule for spare units as they are coded |
| The real ledger, and a peer made of `Account` | Stranding depends on when a line thinks itself settled, which is not in `Account` |
| Make `Budget` cloneable | A clone would copy units, which its types exist to forbid |
| **Both real. A peer's state is the events that led to it** | |

States are told apart by a 128-bit hash: of the ledger's snapshot, and of the budget's debug text. Each step of either
is computed once and then looked up. The network is the set of all that was ever sent, which gives loss, repeats and
reordering with no action of their own. The window stays 64, and two bursts of 36 reads fill it.

"Nothing stranded" is checked from every state: drop all that is in flight, reconnect, deliver everything through four
pauses, and demand that no unit is out and that the ledger's served figure is the true one, but for what was forfeited.

## What was searched

On 5 January 2027, on a shared machine at a load of 80 to 120. With two threads, the ordinary refill tests took 6.8 s
and the recovery tests 9.4 s. No search found a fault in the production code.

| Refill | Count | Bursts | Batches | States |
|---|---|---|---|---|
| A revocation | 1,000 | 2 | 4 | 195,771 |
| The count runs out | 50 | 3 | 4 | 17,968 |
| Two pooled leaves | 50 | 2 | 4 | 3,062 |
| A pause | 1,000 | 2 | 4 | 12,606 |
| A restart or a copy | 50 | 2 | 3 | 31,994 |
| The same, and a revocation | 1,000 | 2 | 2 | 38,571 |
| Longer (ignored) | 1,000 | 3 | 5 | 141,724 |
| All faults together (ignored) | 50 | 2 | 3 | 9,957,163 |

| Replicas | Old disks | Reboots | Writes | Elections | States |
|---|---|---|---|---|---|
| 3 | 1 | 0 | 2 | 3 | 416,947 |
| 3 | 1 | 1 | 1 | 1 | 174,590 |
| 5 | 2 | 0 | 0 | 1 | 526,393 |
| 3 (ignored) | 1 | 2 | 1 | 1 | 5,079,620 |
| 5 (ignored) | 2 | 0 | 1 | 1 | 5,307,511 |

Elections and recoveries add entries too, so a search with no write still has entries to lose. Adopting the newest log
when no majority is trusted is reached only in the rows with reboots, so only for 3 replicas and one old disk.

| Planted bug | Breaks | Steps |
|---|---|---|
| Grant before commit | Promise 3; the final accounts | 8; 9 |
| Reuse after a restart | Promise 2 | 7 |
| 64 for each peer | Promise 2 | 10 |
| Reclaim on a timeout | Promise 2 | 7 |
| Vote with an old disk | Loses an entry, in a group of 3; of 5 | 5; 7 |

Those are planted around the production code. One was also tried inside it, by hand: with the ledger's check of a
batch's sequence number removed, the searches with a pause and with a restart both failed.

## Rings

The same model, starting with both peers seated, and with a holder that may show any voucher to any run
at any time. No search found a fault.

| One burst, count 1,000 | Moves | Batches | States |
|---|---|---|---|
| A revocation | 1 | 3 | 62,265 |
| There and back | 2 | 4 | 34,336 |
| A pause | 1 | 3 | 3,440 |
| A restart or a copy | 1 | 3 | 108,501 |
| The same, and a revocation (ignored) | 1 | 3 | 4,747,521 |

Four bugs of `plant.py` were tried on it. It caught a slip honoured twice, an early forfeit and a tainted
ring returned. It missed a receipt without vouchers until it checked the receipt itself.

What was wrong came from reading and from random histories. None of it spent a unit twice.

| Found by | Fault |
|---|---|
| Reading; then the forgers, in case 240 | A line that waited behind another of its own run slept on when that passed its units away. The ledger failed its own check, so its snapshot would not load |
| Reading | A ring that held nothing when its pool ran dry was not dissolved, so a voucher could hide the pool's last units |
| Reading | A forged voucher could overfill an honest line, which then ignored the ledger's updates as damaged |
| The histories, seed 165 of their first draft | A peer that was appointed again stayed barred if its answer was a recall, and asked for a unit and returned it without end. The code is older than rings |

After the fixes, 50,000 histories (363,631 vouchers honoured) and 20,000 cases of forgers passed, as did
30 s each of `to-grantor`, `from-grantor` and `snapshot` with rings in their seeds. The first draft of the
histories honoured 1.5 vouchers a seed, as faults kept dissolving its rings; the test now demands 5.

## Fuzzing

One core each. `cargo install cargo-fuzz` wanted a newer compiler, and all that is needed of it is a few flags, so
`.fuzz/run` passes those itself.

| Target | Seconds | Executions | Found |
|---|---|---|---|
| `to-grantor` | 90 | 433,114 | |
| `from-grantor` | 90 | 2,002,829 | A granted total near 2^64 overflowed a line's sums. The budget now ignores an update that would overfill a window |
| `to-peer` | 90 | 3,674,411 | |
| `read-proof` | 90 | 5,851,100 | |
| `page-proof` | 90 | 3,204,507 | |
| `manifest` | 60 | 6,458,736 | |
| `snapshot` | 60 | 1,815,079 | After 663 executions, a map's claimed length made `imbl` ask for 329 GB. Maps are now read through a vector |

The figures are from runs after the fixes. Bounds on the references and sums that the ledger's check relies on were
added from reading it, before the fuzzer got that far.

## Wrong guesses

- That libFuzzer would find whatever the plain mutation test does. The overflow came from the test, within a second,
  because one of its mutations splices in the largest number. libFuzzer missed it in 2.8 M executions.
- That the search with a restart, a revocation and 3 batches had hit a livelock when it did not end in 25 s. A bound on
  exchanges was added and did not fire. It was split into two searches.
