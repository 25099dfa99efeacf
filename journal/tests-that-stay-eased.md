# The last eased tests, and two loads that had no test

This continues [the second account](tests-made-strict.md), with the same numbers. A test could be made strict again only by counting bytes or ordering events, since a limit in milliseconds would fail CI now and then. That worked for a part of E19. The bounds of E2, E3 and E4 rest on the product's own timers, and stay as they were.

All runs were of debug builds, on 32 cores at a load of 50 to 120. *Starved* runs had 12 to 25 tests at once on two of those cores.

| Row | What was run | What stands, and why |
|---|---|---|
| E2, the artist's laptop | The test with one more fetch after each of its four rounds, 9 times and twice starved. The laptop served no part of those 44 fetches. 25 of them took over 50 ms | **Still eased.** Its excuse for slow fetches covered over half of them, though none needed it. A reader rightly leaves a mirror that is silent for 50 ms, and neither a log nor a counter records that, so the old assertion can fail with no bug. The test still demands a whole file from the mirror under each of four capabilities. The scheduler's story has the exact counts |
| E3, the slow laptop | 10 times, and once starved. All passed, and the laptop sent the version 1.08 times in each of the 22 deliveries | **Its bound of 1.5 is unchanged, and it still runs after the other tests.** It counts bytes already. A mirror that stalls breaks it by [an open bug](bugs/stalled-mirror-fetches-twice.md), which has an expected failure |
| E4, one fetch for many mirrors | The old load with no second try. The publisher sent 1.00 times the file in 10 runs of 10. Of 10 starved runs, five sent 1.50 to 2.58 times, and one had reads refused. Of 10 more, nine had reads refused | **No gate on real sockets**, by the same open bug. The bound of 1.5 is back as `the_publisher_sends_a_crowds_file_about_once`, which is ignored and is for idle cores. It passed 10 runs of 10. The simulation gates 1.01 |
| E5, misbehaving members | 6 runs passed, with no threads set aside. All 4 starved runs failed, as the first offender began to make capabilities | **Reproduced, and it keeps its four threads.** Each refusal was `Overloaded`. In the two runs that timed them, the steady reader had waited 6 to 15 s, and the longest stalls in the servers' logs were 2.2 and 3.2 s. Plain readers on the same cores, with no offender, got that refusal too. So starved grantors suffice, but the offender's part was not separated. The first failure's refusal was not recorded |
| E7, mergers after an overload | 89 runs passed. Each refill after the overload took at most 4 ms, where 20 are allowed, and all batches were merged, where three quarters must be | **Not traced, and never eased.** Its clock is paused, and the runs had only two outcomes: the overload's longest wait was 725 or 803 ms. The one failure's output was not kept. It was recorded two hours after [a change whose first version failed this test](bugs/o18-parked-read-waits.md). That may be the same event, which is a guess |
| E19, `revoke` behind a crowd | The new `ranks::` test passed 20 runs of 20, and 10 of 10 starved. With `set_ends_access` switched off it fails at `revoke 0123`. The deleted script, played once, took 0.2 s of its 0.5 | **Strict in order, but not timed.** The limiter's test counts the crowd's turns before a caller of each rank. Nothing checked that the real program names that rank, and now ten commands that end access must. A time would depend on the machine |
| E31, three paused peers exited with 0 | Four real peers under one driver, two of them paused, once in each of three ways. When the shell that had started the driver in the background exited, the two paused peers exited with 0, and the others ran on. None ended if the shell stayed, or if each peer had its own session | **Reproduced, and not the product.** The kernel hangs up an orphaned process group that has a stopped member, and `serve` stops cleanly at a hang-up. That checker gives its nodes no session, as `scripts/fault-audit` does. Nothing shows that a shell exited in [the failed run](eighth-audit.md#what-failed), so the cause there is inferred |
| E31, waits on busy cores | Nothing | **Not traced.** Those checks are times, and [all 27 runs on cores of their own passed](ninth-audit.md) |

## Two loads that had no test

Their scripts were deleted when their bugs were mended. Both are [scenarios](../testing/docs/scenarios.md) now, with the same loads, seeds and limits. CI only plans them. Each was played once here, to see that it runs, which proves nothing about its waits.

| Scenario | On the busy machine |
|---|---|
| `faults/peers-deaf-after-stalls` | It passed, with 2 of 4,856 reads late |
| `speed/busy-dispatcher` | Void, as the generator ran 836 ms late at p99. The plain jobs missed 3,614 of 48,136 reads |

A release build of 42d04a22 then passed each once on nearly idle cores, with no read refused. Their reads took 92 ms and 7 ms at p99.
