# A second reading of starts, load and the work beside them

A test may be replaced only by one as strict. This is a reading of the tests, checkers and scenarios that changed between e994050d and "Name the two gaps that submit still has", by a reader who wrote none of them. Nothing was built or run. Of `scripts/known-bugs`, only the runner and four scripts were read. The rewritten overload benchmark was not read.

## Two faults

- **A test that must fail.** Credit now idles for 8 ticks. The ledger's `a_heartbeat_keeps_a_run_enrolled...` still expects it before each of 21. With `1..=9` it is as strict.
- **A helper's killed child can still deliver half a file.** `run` judges only its own children. Say a `--helper` script's child is killed with a frame open, and the script carries on or exits with 137. Then no process counts as killed, and a helper is never among the writers. This is older than the fix below, and has not been reproduced.

## Weaker, the weakest first

| Change | What it no longer catches | What would be as strict |
|---|---|---|
| The lab's `not_stranded` excuses 48 units | A loss of 48 for each leaf that met no crash, in any run with a crash and a change of leader, however far apart. That is all of a small count, and a pool adds it up over its leaves. The excuse has no test | The manual's terms: a peer of that share, together with the leader, a leaf issued or read in the last 9 s, and half of the count |
| The simulation's `losses` allows one more forfeit | After any epoch has lost a witness, a loss of 48 by each leaf that is born later. Pooled and bulk leaves get it too, though they have no credit at birth | Only epochs between the request and its answer, only leaves that can have credit, and half of the count |
| Small `refill-storm` has half the rate, and a floor of 0 refills for 100,000 | A fall in the grantors' rate of refills on one machine. The old floor was missed, at 35,000. The full size keeps it | A floor at the new rate |
| The budget's histories look for leftover credit at 24 s, not 11. `World::units` counts the leader's credit as free | Credit that stays too long, in every story that does not ask for `credit()`. They passed with the 20 s that the fault check then refused | Try 11 s again, now that credit idles for 8 |
| `news_reviews...` no longer counts a tick's work | A tick that reviews each stuck read several times. News itself is bounded more tightly | Pin the tick's cost too |
| `overload-then-half` offers 120,000 reads a second to four cores, not 480,000 to the machine | Overload of the grantors. The old runs were void, and the new one has no verdict yet | A case in which the grantors are the limit |
| `known-cycles.txt` gained `joint` and `session::loading` | Those two cycles. The file forbids additions. The list is shorter overall | Break them |
| The random shows pass `--allow-exposure` after a restore if an owner never published | A needless question about names in those histories. One other test asserts the question | Expect the question, and then answer it |
| The ledger's and budget's stories, the fuzzer and the state search use `Allocator::eager()` | Faults as a share becomes busy or quiet, which one ledger test covers | Play some histories without it |

Credit at birth does need wider checkers. The first two rows are wider than it needs.

## Changed with the behaviour

- Credit for small counts and light readers: the two replaced stories, the staying reader's 5 advances, and the bound on reports in place of batches, since heartbeats are batches. The exact 48 resting units after a pause became "over 36" in another story.
- A serving owner publishes with no mirror. Both old assertions remain, with `serve` stopped.
- Three stories of a wrong name go from silence to a question. The straggler's task starts outside the block.
- The expected failures for rot and for a deleted link are narrower. The mended case of the link is now asserted.
- The lab waits for its mirrors and bounds its open reads. A read that is never sent is recorded as unanswered.
- The spill's tests lost the size of the slot file, and the read of an evicted slot, along with that file.

## As strict, or stricter

- The mount's logs, the link's merits, the TLS message, `Stalled` frames, `plans.rs`, the stray folder, and the planted bugs' new paths. The parked line's story turns the heartbeat off, so that it still shows its bug.
- `deep-tree` and `fan-out` count the agents' lateness against the product. Their rule on stolen time has no test.
- The cold farm plays four seeds where it played one, at the same limit. It is an expected failure that only seed 3 now fails, so it would not show the others growing worse.

No test is newly ignored or skipped by a mark. One Rust expected failure is new, for `many-mirrors-fetches-lag`.

## Soundness

No fault was found in these.

- `src/heap.rs`: the split goes one way, and a block's size and mimalloc's map of pages send it back to its maker. That rests on `mi_any_heap_contains` taking foreign pointers. It does a checked look-up.
- `private_view.rs`: nothing allocates or locks between `fork` and `exec`.
- `long_paths.rs`: the kernel writes within a zeroed struct, and the reader that has the gauge keeps the socket open.
- `descriptors.rs` has no unsafe code. It restores the limit before any thread starts.
- `src/stragglers`: the kernel marks a thread as exiting before it closes its files, and `run` looks in the opposite order. So the race is closed for its own children. That wait has no limit.

## New named durations

There are 23. The grantor's `MIN_REST` and `MAX_REST` went.

| Crate | Durations |
|---|---|
| allocator, budget | `IDLE_TICKS` 8 s, `HEARTBEAT` 750 ms |
| client | `PATIENCE` 2 s, `TIME_STEP` 60 s, `SLACK` 4 ms |
| copies | `TICK_SECONDS` 2 s |
| grantor | `BURST` 40 ms, `MAX_EARNED` 40 ms, `LOOK_EVERY` 1 s, `STEP_LIMIT` 2 s, `SETTLING` 4 to 512 s |
| mirror, model | `QUEUED` 10 ms, `SITE` 8 ms |
| peer | `STALL` 500 ms, `HANG` 5 s, `LATE` 10 ms, `RECENT` 1 s, the routes' `LIMIT` 2 s |
| scheduler | `CROWD_SPAN` 300 ms, `SHORT_QUEUE` 10 ms |
| wire | `LONG` 2 ms, `DISTANCES_LAST` 1 hour |
| Python | `PATIENCE_SECONDS` 5 s |
