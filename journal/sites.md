# Knowing what is near

## The problem

Nothing knew of distance below 50 ms. A route named six caches by a hash, a cache ranked before a full copy, checks went to each grantor in turn, and whoever won an election kept the lead.
`scripts/sites/run.py` shows each of these with real TCP between network namespaces.

## The limits, in round trips

With R the long round trip, and M the round trip to the nearest majority:

| Work | Limit | Why |
|---|---|---|
| A read at a warm mirror of its site | 0 R | Only checks cross, and no read waits for one below the next row's rate |
| One leaf | 64 reads for each M | A majority must be asked after the peer has noted its total |
| A cold piece | 1 R, and its bytes once | Headers and acknowledgements add 7% |
| A command | The way to the leader, plus the leader's M | One commit |

## Results

fd4c3a65 and the commit "Say how long a divided job takes to keep up" ran alternately on 32 idle cores, three times each, with all scenarios side by side.

| Scenario | Figure | Before | After | Target |
|---|---|---|---|---|
| `own_mirrors` | Bytes that cross | 104, 100, 103% | 0.035, 0.037, 0.038% | 1% |
| `far_cache` | The studio's p99 with a cache in the cloud (4.2 to 5.0 ms without) | 533, 728, 592 ms | 3.7, 4.0, 3.6 ms | 10% more |
| `cold_caches` | Times that bytes cross, from the publisher | 5.6, 14.9, 4.6 | 1.08, 1.08, 1.07 | 1.3 |
| | From a full mirror | 16.9, 19.7, 22.0 | 1.07, 1.09, 1.07 | 1.3 |
| `one_leaf` | Part of 64 reads for each M | 32, 30, 30% | 90, 90, 90% | 85% |
| `far_leader` | The lead leaves the far grantor | Not in 12 s | 4.3, 3.8, 4.1 s, no late read, one move | 30 s |
| | A grant, process and all, under a near leader | 121, 91, 135 ms | 27, 29, 30 ms | |
| | A grant after the far one has won | 536, 545, 542 ms | 29, 30, 31 ms | |
| `site_cut_off` | Late at the other sites | 0.18, 0, 0% | 0, 0, 0% | 0.5% |
| | Recovery after the heal | 0.47 to 0.49 s | 0.40 to 0.53 s | 1 s |
| `leader_cut_off` | Late at the other sites | 0.86, 20.5%, and one run broke | **1.02, 0.91**, 0% | 0.5% |
| `too_fast` | Refusals that blame the mirror | All | None | None |

No leaf was served more than 23 reads inside a cut. In the run that broke, the old release left the lead at the administrator's site, which the scenario then cut off.
The 90% is of a limit of 1,600 a second. The policy keeps 4 of the 64 units back, so 94% is the most.

After the new admission was merged, a debug build played them once more, on a machine with a load of 200. Bytes, `one_leaf` and `site_cut_off` came out as above. `leader_cut_off` had 12% late, and the [copy beside a farm](sites-long-links.md) 6%.

## What measures a distance

| Option | Verdict |
|---|---|
| A site's name on each device | Not built. It is one more thing to get wrong on a thousand rented nodes, and says nothing of which other site is nearest |
| Pings, as the scheduler times them | They grow with either machine's load, which is why the old threshold was 50 ms. A near peer that was once judged far would get no more samples |
| The kernel's least round trip, at the listener | Our sockets delay the handshake's last acknowledgement, so it includes the dialer's time to make a key |
| **The same, at the dialer** | The other kernel answers a SYN however busy its programs are. The device tells the grantor, in three bytes behind its hello |

Loopback has no distance at all, so a test on a busy machine cannot find a site by chance. A LAN has 0 ms, which sends no further message and writes no file.
The kernel keeps its least for five minutes, so a path that grows longer is noticed that late. A TCP proxy hides the distance, and the old rule of 50 ms stays for that.

## Routes

A grantor knows its distance to the asker and to each peer. Their difference is a lower bound on the distance between the two, and their sum an upper one. Routes name the peers with the least lower bound, and carry both.
So a reader's very first read stays at its site, with no probe. A publisher is taken at its upper bound, since two laptops 20 ms from the studio are not beside each other.

Two sites that are equally far from the grantor look alike. The reader's dials tell them apart, but only among the peers that were named. Naming goes by steps of 3 ms for that reason, but [not within the grantor's own site](where-the-time-goes.md#noisy-distances-mended).
If two sites are within 3 ms of the same distance and one has far more caches, the other's readers may be named none of their own. The distances to a second grantor would settle that.

## Cold caches

| Step, alone on a busy machine | From the publisher | From a full mirror |
|---|---|---|
| Reads and fetches prefer their own site | 2.06 | 11.8 |
| The neighbour that fetches for all is picked within the site, and may ask far full copies | 1.37 | 1.58 |
| A dial gets its two round trips before the peer counts as silent | 1.07 | 1.07 |

The last was a surprise. Any first dial at 40 ms outlasted the 50 ms of patience. So each cache told its neighbours that it had no source, and they crossed the link themselves.

No two mirrors wait for each other: for another mirror a mere cache asks far full copies or the publisher, and a full copy asks only the publisher. The ledger applies that rule when it names the sources.

## Checks, commands and the lead

The rule of a check is unchanged, so the models needed no change. Only the choice of a grantor is new: its distance, plus the distance to a majority that it reports.
The simulation tells false distances in five seeds of seventeen. Of 600 seeds played, one failed, with a read of 12 s. Replies to other leaves had counted as its progress, and an outage followed. That rule knows nothing of sites, and a cancelled request no longer gets such progress.

A peer with no grantor at its site could ask the voters itself, and save the first leg. That would change the protocol, and was not tried.

A command's process is too short to compare grantors, so the home remembers distances for an hour. A dial that a later one outruns is never measured, and is remembered as outrun.
That alone never sends a device to the leader, since a crowd on a LAN outruns dials too. Racing a socket to every follower was not built: it doubles what a crowd costs the grantors.

The leader asks the voters for their distance to a majority only while its own is over 8 ms. It hands over after four looks in a row, and each move doubles that.

Two mistakes showed only on real processes. The file of distances was written by a helper that cuts records at 128 bytes, so half of all commands still took 170 ms.
And the first move did not wait at all, since a fresh `Backoff` gives zero.

## What is missed

- **The loss of the leader's site** makes reads wait 300 to 470 ms at another site. In one trace a light second home had no reserve, and waited for the election. In another the majority went from 40 to 110 ms, and reads waited for checks until the allowances had grown.
  No second design was tried. Keeping a leaf of 200 reads a second at one home would end the first.
- **Several windows for one job** came [later](several-windows.md). Four pooled children do carry 800 reads a second at 150 ms, with waits under 20 ms, but only after 4.3 to 4.8 s. That is the time to work off their start, and it was 4.1 to 4.3 s before.
  One handle that spreads its reads over children must also cover renewals, teams and following.

## The second series

9f2012e1 and the code of "Try other ways to carry copies, loss and a lost site" ran alternately on 32 cores, three times each. That was before [crowds were paced](admission.md). All scenarios ran side by side, as an ordinary user.

**The machine was not quiet.** Its cores waited 385 to 535 s for the host's in each run, and the new commit played ten variants more. So both columns are worse than the first series, and small differences mean nothing.

| Scenario | Figure | Before | After | Target |
|---|---|---|---|---|
| `own_mirrors` | % of bytes that cross | 0.06, 0.06, 0.06 | 0.05, 0.05, 0.05 | 1 |
| `far_cache` | p99 in ms without and with the cache | 25 and 37; 24 and 23; 15 and 19 | 38 and 34; 33 and 44; 22 and 36 | 20 |
| `cold_caches` | Times that bytes cross, from the publisher | 1.50, 1.07, 1.07 | 1.37, 1.07, 1.07 | 1.3 |
| | From a full mirror | 3.1, 1.9, 1.6 | 2.7, 2.3, 2.3 | 1.3 |
| `one_leaf` | % of the limit | 78, 82, 81 | 69, 75, 77, with homes that took turns | 85 |
| `first_read` | Round trips | 2.4, 1.4, 1.6 | 2.2, 2.0, 2.0 | 2.5 |
| `far_leader` | Seconds until the lead moves | 3.2, 2.8, 2.8 | 2.8, 3.5, 2.8 | 30 |
| `site_cut_off` | % late elsewhere | 0, 0, 0 | 0, 0, 0 | 0.5 |
| Both cuts | Seconds to recover | 0.29 to 0.56 | 0.27 to 0.56 | 1 |

`cold_caches` had 1.07 from a full mirror in the first series. Whether noise or a change since explains 1.6 to 3.1 was not traced.
[Windows](several-windows.md), [restarts](an-orderly-stop.md), and [copies and loss](sites-long-links.md#second-designs) have their own entries.

### The leader's site, again

The first series missed the bad case. If site `a` is lost, the majority goes from 40 to 110 ms, and some runs have 15 to 19% late. Traces showed three things:

1. Both mirrors of a site say that they cannot get units, which is one fewer than it took to doubt the grantors. The reader then turns to another site, takes its window along, and stays slow for seconds.
2. One home has nine reads in ten, so the other has no reserve.
3. Reads begin to wait 0.5 to 0.9 s after the cut. That fits a reserve that runs out before a leader has been elected over 110 ms, but we did not see the reserves themselves.

| Design | % late in each run |
|---|---|
| Before | 0, 0, 0, 0.6, 0.9, 2.2, 2.3, 18, 18 |
| Full copies take turns, against 2 | 0, 0, 2.5, 3.8, 12, 19 |
| **A whole site that is unable puts the grantors in doubt, against 1** | 0, 0, 0, 0.1, 4.0, 5.0 |
| Both | 0, 0, 0, 0.02, 1.1, 2.9, 4.5, 11, 15 |

We kept the second, on weak evidence: the runs with both show that it does not end the bad case. The target of 0.5% is still missed. A reserve that outlasts an election at this distance is the next thing to try, and would raise what a crash forfeits.

### In the fault audit

`scripts/fault-audit --sites` sends the audit's packets through the same router. Its two rounds for sites passed all 35 checks with three grantors under CUBIC, and with five under BBR, on 12,777 and 13,708 served reads. Its other rounds have not been played at a distance.


## The third series

fd4c3a65 and 62f7646f ran alternately on 32 cores, three times each, six scenarios at once. The host took under 2 s of processor time from any run. The `restart` scenarios were left out.

| Scenario | Figure | 0.7 | 62f7646f | Target |
|---|---|---|---|---|
| `own_mirrors` | % of bytes that cross | 106, 111, 115 | 0.04, 0.04, 0.04 | 1 |
| `far_cache` | p99 in ms without and with the cache | 3.9 and 694; 4.1 and 676; 4.0 and 647 | 3.5 and 2.6; 3.7 and 3.3; 3.5 and 3.1 | 10% more |
| `cold_caches` | Times that bytes cross, from the publisher | 5.1, 13, 10 | 1.07, 1.08, 1.07 | 1.3 |
| | From a full mirror | 14, 27, 22 | 1.19, 1.07, 1.07 | 1.3 |
| `one_leaf` | % of the limit | 31, 32, 31 | 91, 90, 90 | 85 |
| `too_fast` | Seconds until 8 windows keep up | It has no windows | 1.9, 1.7, 1.7 | 2 |
| | The same for 4. The p99 is then under 4 ms | | **3.7, 4.0, 3.5** | 2 |
| `first_read` | Round trips | 4.2, 4.2, 4.2 | 1.2, 1.2, 1.2 | 2.5 |
| `far_leader` | Seconds until the lead moves | Not in 12 | 2.5, 3.3, 3.3, with no late read and one move | 30 |
| `loss` | MB/s, all four tools | 1.3 to 7.5 | 36.5 to 38.1 | 30 |
| `loss_without_bbr` | `get` | 1.7, 1.8, 5.1 | 36, 36, 35 | Four times |
| | `cat` | 5.7, 4.6, 3.7 | **6.0**, 32, 29 | |
| | `run` | 6.5, 4.1, 2.8 | 35, 29, 29 | |
| | `gateway` | 4.2, 4.6, 4.9 | **16.4**, 32, 34 | |
| `copy_beside_farm` | % late | 64, 62, 59 | 0, 0, 0 | 0.1 |
| | The copy's % of the link | 88, 87, 87 | 63, 61, 63 | 60 |
| `site_cut_off` | % late elsewhere | 0, 0, 0 | 0, 0, 0 | 0.5 |
| `leader_cut_off` | % late elsewhere | 0.9, one run broke, 15 | **0.6**, 0, **8.9** | 0.5 |
| Both cuts | Seconds to recover | 0.27 to 0.66 | 0.34 to 0.60 | 1 |

So `far_cache`, `cold_caches`, `one_leaf` and the copy's rate missed in the second series only for its noise. [The slow runs without BBR](sites-long-links.md#one-slow-connection) have their own trace.

### The leader's site, traced

This time each peer printed its lines' units. In a bad run, counted from the cut:

| Seconds | The job's busy depot | Its light depot |
|---|---|---|
| 0 | A reserve of 89 | 26 units and no reserve |
| 0.1 to 0.4 | Checks now take 110 ms, so its allowance of 24 runs dry | It gets the overflow, and is empty at 0.4 |
| 0.4 | A leader is elected | |
| 0.7 | Its reserve is empty | 19 reads wait |
| 0.8 to 0.9 | The first refill | The first refill, with **an allowance of 8** |
| To 1.6 and later | It works off its backlog | About 30 reads wait, and its checks count as failing for a while |

The leader is now over 100 ms away, so the peer counts as distant, and asks for only 8 units more than it has lately spent. It had spent none.

So the log is away for 0.8 s at this distance, and a reserve has only 0.3 to 1 s left. We guessed that this was all. Even a reserve of two seconds left bad runs, as a light depot has none.

The designs are in the commit "Try designs for starts, a lost site and a lossy link". The first round had 18 scenarios side by side.

| Design, on 62f7646f | Runs of 18 within 0.5% | Mean % late | Worst |
|---|---|---|---|
| None | 6 | 4.0 | 16.7 |
| A distant peer tops its reserve up with 0.6 s left (`early`) | 8 | 2.4 | 11.1 |
| With 0.75 s left (`earlier`) | 10 | 1.7 | 10.9 |
| A reserve of two seconds, which would double what a crash forfeits | 12 | 1.5 | 9.6 |
| `early`, and full copies take turns | 12 | 1.3 | 9.3 |
| `earlier`, and the same | 6 | 2.9 | 9.4 |

Then "Widen an allowance soon after the window is free again" landed, for another bug. A line that waits behind a narrow allowance now asks again after 100 ms. The second round was on top of that, with heavy stolen time in one of its three parts.

| Design, on 935cd22c | Runs of 9 within 0.5% | Mean % late | Worst |
|---|---|---|---|
| **None** | 8 | 0.4 | 2.5 |
| One of several depots asks for its whole part, however distant (`part`) | 6 | 1.2 | 6.0 |
| `part`, and a silent grantor gets no checks (`silent`) | 5 | 0.4 | 1.0 |
| `part` and `early` | 6 | 0.8 | 2.5 |
| All three | 7 | 0.6 | 3.9 |
| All three, and turns | 8 | 0.9 | 7.6 |

None beat the code as it was, so none was kept. That other change probably ended the worst case, but the two rounds were not alternate, and nine runs are few. The target is still missed now and then. What is left is the light depot's wait for the election. A reserve sized by the leaf's reads, and not the line's, would be the next design.
