# Splitting the ledger

## The problem

One crate held the counts, every other record, the leader's allocator and the rules of format 2: 13,700 lines in 84 files. Any of
them could write to a capability, counts and all, since `Caps` handed out whole records. The allocator changed its ledger only by
steps, but only a comment said so. And 63 files were in one cycle, so a reader had no file to begin with.

An earlier count gave that cycle 27 files. The checker now also follows re-exports and methods of one word, and counts format 2.

## Options

| Option | Why, or why not |
|---|---|
| Layers of modules, with a test | Nothing has to become public. But only a test that reads text keeps the counts from the rest |
| **Crates for the records, and commands left in `ledger`** | Chosen. The compiler keeps the arrows, and no stored byte moves |
| Commands inside `counts` and `catalogue` too | Not built. Most touch both: settling a line also changes a device's reads, a quota and the audit trail. Each would need a callback or a list of events on the path of a refill |
| Tagged sections in the snapshot, in place of `Format4` and `Format5` | Not built. It changes the stored bytes, and unchanged digests were the proof that the moves changed nothing |

## What was done

| Commit | Step |
|---|---|
| b2ba785 | `tables`, `counts` and `catalogue` took the stored types and their own methods |
| 3551bdd | `upgrade` took format 2. It hands converted records to `ledger::import`, and so sees no field of `Ledger` |
| 9c4dfe4 | Methods moved between the ledger's files until no file called one that called it back |
| b3b48ad | Only `counts.rs` can write to a record. The tree takes the counts as a type parameter, so it cannot touch them |
| d77a0fe | `allocator` became a crate. One file, `draft.rs`, can change its copy of the ledger, and only by logging a step |

No method of the ledger was recursive, so the cycle came only from where methods stood. The cause was the same as [in the grantor](layers-and-crates.md):
a file held both a small question that everything asks, such as who owns a share, and a command that calls everything. The questions are now in `rights.rs`.

## Figures

Lines include comments and leave out tests. The core is `budget`, the allocator, the ledger's code for units, and the leader's office with merging.
The same count gives 4,714 for 097e837.

| | 727ece5 | Before (3b995e0) | After (e133030) | Target |
|---|---|---|---|---|
| Lines in `ledger` | 12,248 | 13,699 | 6,487 | |
| Its largest cycle | | 63 files | None | None |
| Cycles in the product's crates | | 33 | 18, and 9 after further moves | None |
| The refill core | 7,093 | 7,500 | 7,831 | 5,000: **missed** |
| Files that promises 2 and 3 rest on | 2,999 | 3,120 | 3,263 | 2,000: **missed** |

Both sums grew. New files bring their own imports and headings, and the list for the promises now includes the tree, which it always rested on.
A peer's rules for slow sockets added 131 lines to that list meanwhile. Moving out what only saves time, such as a sweep's turns and results, took away about 100.

The peer's side of the promises is 1,377 lines, and `cache.rs` and `session.rs` mix spending with pacing and loading. The grantors' side is 1,886 by itself.
So 2,000 takes fewer mechanisms, and not better moves. Advances, with their credit, seals and claims, are about 600 of those lines.

| Cost, by the example `time-ledger` on a loaded machine | Before | After |
|---|---|---|
| Instructions in its first two parts, which are refills and claims with their set-up, under cachegrind | 19.88 G | 20.15 G |
| Processor time of a whole run: median of five pairs | 33.3 s | 33.3 s |
| Deciding one report: median, and range | 589 ns, 352 to 887 | 680 ns, 574 to 771 |

The last row is too noisy to show a change of a tenth either way.

## What it cost, and what is left

- Many of the catalogue's fields are now public, because the commands that change them are in another crate. Only the ledger holds them mutably.
- `impl Ledger` is in more files than before, 51 against 41. They are smaller, and in one order.
- What becomes of a fallen leader's credit is still in `ledger`, as it needs appointments and scopes. The amounts are in `counts`.
- `ledger` still knows formats 3 and 4, whose logs it replays with a few old branches. It also keeps stand-ins, which are stored state that only format 2 leaves.
- The library's format 1 stayed in `content`. It is read in place, through seven private modules, and is about 230 lines.
- `testing/layers/tests/known-cycles.txt` names every cycle that is left. The largest in live product code is 13 files of the client, around `Capability`. Ten more are in the testing crates.
  The checker reads text and knows no types, so it can miss a call whose method has a common name.

## One meaning for each word

| Word | Keeps meaning | The other use is now |
|---|---|---|
| Follower | A grantor that is not the leader | A following capability; `VersionFeed` in the client, `NamedVersions` in a peer |
| Line | One leaf's units at one run | A *leg*: one connection to a relay |
| Relay | The device that joins two others | A follower *forwards* |
| Dispenser | [The design that was not kept](dispensers.md) | `advances`, in the allocator and in its model |
| `Claims` | A peer's | `AwaitedClaims` in the ledger |
| `Standing` | A peer's, in the client | `Admission` in the ledger |
| `Liveness`, `Verdict` | The link's, and the leader's answer to a report | `SilenceTimer` and `NextStep` in the client |

Older entries of this journal keep the old words. The lab's checker still has a `Verdict` of its own, since its reports use that name.
