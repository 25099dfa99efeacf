# Simulating the whole cluster, and what it found

**Problem.** Real processes give a few faults a second and never the same run twice. The promises
have to hold for every order of crash, cut and retry.

## Design

Only one design was built. The others were weighed by reading, not measured.

- **One runtime for each process**, stepped in turns of 1 or 2 ms. On one shared runtime a "paused"
  peer's timers would still fire and give its units back, which hides the case that matters most. With
  its own, a crash is a drop, a pause is a skipped turn, and a clock jump is `advance`.
- **Our own `Network`, not turmoil.** The checker has to see frames as a peer writes them, and power
  loss has to leave connections half open.
- **`tokio_unstable`.** tokio's `watch` channel, which openraft leans on, wakes its receivers in an
  order drawn from the runtime's random numbers, and only the unstable API seeds those. The flag is set
  for the whole workspace; its cost to the real binary was not measured.
- **Each seed has its own mix of faults**, about half of the kinds, so that some runs stay calm enough
  to reach deep states.
- The checker keeps two counts. A reply counts against the *count* at its first byte, and against a
  *revocation* when its flush returns, which is when its unit may leave the window.

A seed costs 0.33 s of a core in release and about 0.65 s in the test profile, where openraft checks its
own invariants (about a fifth of the time). The profile is otherwise flat.

## Can it fail?

The first 100 seeds all passed, which proved nothing. `testing/sim/plant.py 60` at commit 26affd3:

| Planted bug | Seeds of 60 that caught it |
|---|---|
| Vote with an old disk | 7 |
| Acknowledge an append before it is written | 19 |
| Never sync the log | 32 |
| 64 units for each peer | 21 |
| Reuse a dead run's units | 26 |
| Take any new run for proof that the old one is dead | 2 |
| Settle a unit before its reply has left | 6 |
| Apply a retried command again | 25 |
| Forget a lost batch | 23 |
| Deliver unverified bytes | 12 |

The second stands in for "grant before commit", which openraft offers no one-line way to do; in the
failures that we read, openraft's own assertions fired before the checker did. The sixth stands in for
"reclaim on a timeout", as the ledger has no clock to plant it in.

## Bugs found

None broke a promise of safety. All four showed after the faults had been mended.

| Seeds | Symptom | Cause and fix |
|---|---|---|
| 12 of the first 1,000; later 114, 184 | A live capability refused as "held by peers that do not answer", with nothing out | A parked line waited for a push, was owed no answer, and so never asked again while reads kept coming. In the seed that we traced, a late repeat of "parked" seems to have put it there; a lost push does the same. It now asks every 250 ms |
| 418 | A first read took 999 ms | openraft reads the back-off `"25ms"` as the start of a series that doubles to 1 s, so a replica that was back got entries a second late. Now flat |
| 324, 2080, 3156, 3569, 3759, 4149, 4300, 4454, 4940 | The storm's last change of members never ended | `add` gave a one-line answer the 120 s meant for installing a snapshot, and the newcomer had lost power. Now 15 s. Three of the nine were traced |
| 4451 | A device went on naming a removed grantor | While it waited for a majority it read a second welcome as a failed ping, and dropped the new roster |

Reading the third showed the same long wait in fetching and in pushing a snapshot. Both were shortened;
no seed or test has shown either.

**The checker was wrong once** (1295, 3879). It allowed forfeits only after a process had exited, but a
peer that is stopping gives up its unsettled units a moment earlier, with `EndRun`. That message now
ends the run for the checker too.

**Seeds make poor regression tests.** After one merge, seeds 64 and 201 passed with their bug still
there: any change to the messages gives a seed another history. The seeds named in the table were kept in `tests/seeds.rs` until [none found its bug](planted-bugs-in-ci.md), but
each bug also has a directed test. Two drafts of the one for `add` passed on the unfixed code, because
the moment is a millisecond wide; a slow disk widens it.

| Sweep | Faults | Failed |
|---|---|---|
| 1,000 seeds, before any fix | 94,418 | 12 |
| 1,000 seeds, after the first | 91,027 | 1 |
| 5,000 seeds, at fc9f645 | 459,334 | 12 |
| 12,000 seeds, at 505a4b0 (66 core-minutes) | 1,104,464 | 0 |

## Rings

The first traffic had no reader that moves in runs, and counts mostly too small for a ring. `roaming.rs`
adds an honest one and a smuggler. `plant.py 100`, which now also runs the random histories in
`crates/budget`:

| Planted bug | Seeds of 100 | Histories |
|---|---|---|
| Honour a slip twice | 19 | Caught |
| Ignore a seal | 13 | Caught |
| Honour any slip | 28 | Caught |
| Keep what is passed | 59 | Caught |
| Forfeit a dead seat's units at once | **0** | Caught |
| Return a tainted ring's units | 19 | Caught |
| Forfeit a sound ring's units | 27 | Caught |
| End a ring that still has seats | 26 | Caught |
| Unseat a line unasked | 32 | Caught |
| Leave vouchers out of a receipt | 10 | Caught |
| Keep a seat for good | 34 | Caught |

The ten older plants are still caught. One had stopped applying, unnoticed, as no test runs the script.

**Missed.** Forfeiting early frees the window while a voucher lives. From outside that shows only if
the leaf is revoked just then and the voucher's peer does not hear; the histories and the model look at
what peers hold. The receipt without vouchers was missed by 200 seeds for the same reason, until audits
compared it with the status.

| Sweep | Faults | Vouchers honoured | Failed |
|---|---|---|---|
| Seeds 0 to 7,999, before a forged ring was barred for good | 733,583 | 161,509 | 0 |
| Seeds 8,000 to 10,999, after | 269,833 | 63,964 | 1 |

The failure (8487) was no fault of rings, but of files with one peer, which are new here. The client
gave a read 9 s from the last reply ahead of it, and the checker gives it 10 s in all. The client now
gives it 4 s from there, or 9 s from its start.

## A full disk, and an entry that was never replaced

After an unrelated change to the client, seed 1290 tripped an assertion inside the Raft library: asked for committed entries, our log
gave none. 11,000 seeds had passed just before. I suspected the follower's new shortcut, and was wrong. The bug was as old as the store.

A store that has met a full disk drops every later change, and Raft learns of that a moment later. Meanwhile it could append, commit and
read. Getting nothing back was the lucky case. Had the dropped changes been a truncation and a new leader's entries, the replica would have
applied the *old* entries at those positions, and answered from them until it stopped. A stopped store now refuses reads too, and a test plays that
second case. Release builds lack the assertion, which is a reason to sweep with debug builds as well.
