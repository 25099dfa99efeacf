# Climbing the ladder with mergers

`cooperative.toml` and `failures.toml` on 53 to 884 separate machines. **The full rate was reached with small reads, and the full target was not.** [The scale page of that release](scale-before-on-demand.md) has the results. This has each bottleneck in the
order that it appeared. Every figure is from one run. The reports are in `scale/`, without their lists of revocations. Runs before `1618ee5` used builds with the same rules as the commit named, and trial settings at their defaults unless stated.

## 53 machines

1. **The crowd's joining deposes leaders.** With 27,000 devices joining at once there were 12 elections in the first seconds. Later set-ups had 1 to 5. Not fixed.
2. **A million capabilities take 87 s.** The first run was called off after 85. Most later runs had 100,000 or fewer, which take 17 s.
3. `cooperative` then passed with no merger needed, at 1.14 times the plain server's p99 (`95741e1`).
4. **Idle laptops became mergers.** In `failures`, 2,000 of them greeted a new leader, and 64 mergers were appointed. Only busy runs count now (`b07b585`).
5. **A pause of 1 s took 4 s to clear.** The machines served 116,000 reads a second against 86,000 offered, and had been half busy at 60,000. So their processors were probably the limit.

## 207 machines

6. **The surge ended in a collapse that outlasted it.** 38% of reads were missed, and 50,000 a second were served in time after the load had fallen back to 280,000. Members left their busy mergers, all candidates were barred,
   and the gap went to 50 ms. With `ff9ac6b`, 1.2% were missed, and it recovered.
7. **The mergers seemed to be on the laptops' machines,** one of which passed 85,000 segments a second. With `44324e1`, and half as many batches in flight, 0.16% were missed.
8. **The plain server could not carry that surge either:** its p99 was 901 ms. So the scenarios got a quarter more servers, 470 for 372 (`a7b0ef2`). That is an easier load for each server than the runs above had.

## 884 machines

These ran with reads of 1 KiB, to try the refill path apart from the servers' links. The build lacked [the queue of batches](batch-queue.md). The typical mix and the failures were not run at this size.

9. **From a cold start, 97% of reads were missed.** The round trip to the leader was 37 ms at the median. The two processes of its tunnel each used a whole core, so its machine's packets were the limit.
10. **With a ramp it reached about 660,000 reads a second, never cleanly.** The load was 10% for 8 s, then 25%, 50% and 75% for 6 s each, then all of it. About 30 mergers were appointed and none failed after the first seconds.
    Only the lines of progress were kept, and they lack up to half of the machines in some seconds. The tunnel also lost links between some machines, and is slow on a path's first use.

    | Segments a second at the leader, from | At 10% | At 50% | At 100% |
    |---|---|---|---|
    | Servers and their mergers | 15,600 | 35,300 | 35,600 |
    | The farm's agents | 16,700 | 16,000 | 400 |
    | Laptops | 13,900 | 7,500 | 6,300 |
    | The other grantors | 1,400 | 900 | 760 |
    | Reads served in time | About 60,000 | About 420,000 | 190,000, and falling |

    - **Most packets at the start are not refills.** Agents connect and ask for routes, and open connections to all three grantors when the first is slow. They went on asking at 50%; what for was not traced. Neither the gap nor mergers cover them.
    - **At 100% packets were no longer the limit.** The tunnel had a third to spare, the grantor used 2.2 cores, and the log carried few entries. The likely cause is the ledger: once leaves have a backlog they park, lose their credit,
      and get a few units for each logged grant. In the cold start it made 46,000 such grants a second, of about five units each. It was not profiled.
11. **A slow leader counted nobody as busy.** The test in `crowd.rs` found this afterwards: with six answers a second, no run reached the rate that made it busy, so the gap stayed shut. It may have had a part in 9.
    A run is now busy from its fifth batch in a row. That has not run on separate machines.

## 232 machines, at `1618ee5`

12. `cooperative`, with a million capabilities, missed 2,280 of 12.9 M reads, all at the end of the surge. The median advance took 10 ms, against 2.2 with no merger on 53 machines, and 64% of reads waited for one. That is most of the gap to the plain server.
13. **`failures` does not clear its backlog.** After the pause of all grantors, it served 200,000 to 340,000 reads a second in time, though it had served 420,000 before. This looks like the slow, parked state of 10 at a quarter of the size.
14. Its first run failed `refuse_without_majority`, with up to 775 reads for a leaf. The list of faults allowed the cut 0.5 s, and it had taken 5.1 s to apply. No record was kept, so that run cannot be judged again.
    The second kept one, was judged with the cut's real times, and passed with none served. The first missed 4.6% of reads, and the second 5.1%.

## 222 to 240 machines, after [the forecast](forecast.md)

The build was `3553442` with an early state of [the dispensers](dispensers.md). All four runs were on one set of machines, within ten minutes.

15. **The backlog of 10 and 13 was the allocator's and the peers' own doing,** and so was the queue of 9: see the forecast. With those rules changed, `small-reads.toml` ran the full 1.1 M from a cold start, and its surge to 1.6 M, through mergers.
    It missed 39,233 reads in its warm-up and none of the 51 M after. That is the load that missed 97% on 884 machines, but here it had 118 servers and not 470, and no laptops. So the leader had a quarter of the mergers' packets.
16. **Dispensers halve the median and leave the p99 alone.** In `cooperative` an advance took 3.3 ms against 11.5, and a read 6.8 against 12.8. The p99 was 100 against 96, and the misses 994 against 3,672, all at the end of the surge.
    The lab counted 31.6 busy cores at peers against 26.7. With 1 KiB reads at four times the rate nothing was missed, so we take the rest for the busiest servers' links. That was not traced.
17. **Every second second is slower.** In all four runs the p99 of the seconds alternates, between about 35 and 50 ms. We know of nothing on the path of a read with a period of 2 s. The tunnel may have, and it was not traced.
18. **A joining crowd and a million capabilities together stopped the group.** Two set-ups of `failures` ended with "no majority", after 8 and 12 elections in five seconds. One of `cooperative` had five and went on. The run had 100,000 capabilities.
19. **`failures` missed 0.9%, where it had missed 5%.** The leader's power loss in the surge cost 253,000 late reads. After the pause of all grantors, the machines served 375,000 to 450,000 reads a second in time against 422,000 offered, so the
    backlog went only when the surge ended. Their median CPU was 80% before it. It ran only with dispensers, so it does not tell their part from the other changes'.

## What to try next

1. **All 884 machines again,** which is now the only way to learn what 30 mergers and 27,000 idle laptops cost the leader. It takes about 600 core-hours.
2. **Trace the busiest servers in a surge.** A reader leaves a congested peer only after a slow ping, and then with odds of one in three.
3. **Give `failures` room.** No design clears a second's backlog in two on machines that are over two thirds busy.
