# Two tests of mirrors that failed when starved

**Problem.** Both bound what a publisher sends to 1.5 times the files. One played up to 19 failed rounds again if any mirror had been slow. The other failed 24 of 24 runs with eight copies on a core.
The accepted cause was that [a starved mirror looks frozen](bugs/stalled-mirror-fetches-twice.md), and is rightly left. That is true, but each test also hid a fault of the product.

## Through one of many mirrors

The bound holds only while no mirror stalls, which real processes cannot promise. So the test moved to the simulation, with the real peers, caches and grantors, and the same twelve readers of 12 MiB.
It has three mirrors and not four, as the simulation has at most four peers. The guess was that it would pass at once. It did not.

| | MiB that the publisher sent |
|---|---|
| The first three seeds, before the fix | 13, 12 and 17 |
| Eight seeds, after | Under 12.12, which is the new bound |

[Another mirror's read could not join a fetch that had no route yet](bugs/mirror-fetches-piece-twice.md). Starvation widens that moment, and the old test took the same starvation as its excuse.

| Option, weighed by reading | Why not, or why |
|---|---|
| Find the route before a fetch is planned | Reading ahead plans without waiting, so it would keep the race |
| The first fetch gives way to the later one | It would have to be cancelled halfway, and its readers moved |
| **The later read waits for the first one's route** | Chosen. About 20 lines, and no timer |

The test of real processes keeps its load, and checks the bytes that are read and that several mirrors took part.

## The slow laptop

This test is unchanged. It failed in three ways.

| Load | Failure | Cause |
|---|---|---|
| A whole test run, at a load of about 350 on 32 cores | Behind the full mirror the laptop sent 1.5006 times | [Readers did not know that this mirror was fetching](bugs/full-mirrors-stall-swamps-laptop.md). Mended |
| Four to eight copies on one busy core | The laptop sent up to 4.8 times, or a mount got EIO | Probably stalls of over a second, after which readers leave any mirror and share the thin link. Not traced |
| Eight copies on one core at a load of 300 | EIO in 8 of 8, with "the grantors are overloaded" and "no serving peer is reachable" | Grantors held elections and connections timed out. No read may wait for ever |

| Option, weighed by reading | Why not, or why |
|---|---|
| Spare every untimed publisher | A studio with one server and one mirror would fail over in a second, not in 100 ms |
| Take the publisher to be as slow as the mirror | A guess, and wrong for a reader whose pieces others have fetched |
| Remember replies that say `Fetched` | The first wave does the harm, before any has come |
| **A pong says that the peer is fetching** | Chosen. A waiting reader pings within 40 ms anyway |

Release 0.5 and the new program then ran the same test at the same time, on the same cores of a machine whose load was 190 to 375.

| Copies of each | Cores | Failed with 0.5 | Failed now |
|---|---|---|---|
| 4, twice | 4 | 0 of 8 | 0 of 8 |
| 2 | 1 | 2 of 2 | 0 of 2 |
| 4, twice | 1 | 7 of 8 | 2 of 8 |

This is not the pong's gain by itself. The new program also had the new rule for unpaid pieces, and on-demand mirrors failed less too, which the pong cannot explain.
Only the test on a paused clock isolates it: a stall of 800 ms sent the read to the publisher before, and does not now.

**What is left.** The test still fails when processes get no processor for over a second. Mending that means waiting longer for a frozen mirror, which trades promise 4 for bytes.
Counting it as four threads was not enough. With every step of CI beside it, and other work that kept the load near 200, it failed in two of four whole runs, last with EIO on two mounts after about 10 s.
Sixteen copies on eight cores then all passed, so that failure was not traced. `scripts/test` now runs the tests of thin links after the others. That avoids the bug and does not mend it.
