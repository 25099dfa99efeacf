# Waits that hold up only one share

## The problem

Testers found two deadlocks of `serve`, and three ways in which one share's hung disk stopped the others. Each had the same shape: something that all shares need was held while its holder waited for something else.

| Held | While waiting for |
|---|---|
| One of the pool's 512 threads | The lock on the home's records, whose holder needed the pool |
| One of those threads, in `block_on` | Another of them |
| The lock on the home's records, the table of inboxes, 64 threads for deliveries, 8 places for calls, an owner's 17 turns | One share's disk |
| One of the runtime's workers | The `close` of a staged file, or a `stat` in a store |

The last round had given each share 8 threads of its own for reads. That moved the limit to 32 hung shares, as all still came from the 512.

## The rule

`crates/host/src/blocking.rs` has it.

1. In `serve` the pool has no ceiling. So no job waits for a thread that another share holds.
2. The bound is for each share instead. `Places` gives each some of its own, beside a common stock that a hung share may use up. Reads, deliveries and a mirror's turns had three copies of that idea, or lacked it.
3. Whatever waits for the pool, or for a lock whose holder awaits, has a thread of its own. If the system refuses that thread, as in a small container, it borrows one from the pool, and publications do so one at a time. We first let that case fail, which broke `share` under a limit of six threads.
4. A drop that may wait for a disk first hands its worker's other tasks to another thread.

## Options

| Option | Why not |
|---|---|
| A larger ceiling | It moves the deadlock from 256 shares to another number |
| A time limit on each job | A thread in a hung call cannot be taken back, and a slow sync looks the same. Repeats would then take ever more threads |
| A runtime for each share | 5,000 idle shares would cost 5,000 threads |
| Each attempt of a mirror on a thread of its own | It would cover a stray `stat` in any later code. But 5,000 owners would have 5,000 threads while they wait for the network |
| Places for each disk, not each share | Fewer threads when 5,000 shares hang on one disk. But to learn a path's disk, one must ask that disk |
| Ending an attempt whose store hangs | A pause of a few seconds would restart a verification of hours |

None of these was built.

## Telling a hung disk from long work

A mirror's step may rightly take hours, so its age says nothing. While it lasts, `probes` asks the store's disk for `statfs` each second, one call at a time. NFS and FUSE never answer that from a cache. An unanswered probe feeds the same figure as a reader's unanswered read, so `/health`, the metric and `status` needed no new case. A disk that is only frozen for writes answers probes, and is not reported.

An attempt whose probe is unanswered gives its turns back and goes on. So copies on a sound disk wait about 2 s for each 17 hung shares of the same owner that are ahead of them.

## The lock on records

A restore can give a share's number to another share, so a review must end before any version is bound. That is why the lock covered the home. Now a review holds it alone, and only if some record is of another group or unreadable. A change to one record shares it, and holds a lock of that share. Release 0.8 takes the same file alone, so the two releases still exclude each other in one home.

## With the deadlock gone

A debug build, on four cores of a busy machine.

| Work | Result |
|---|---|
| 500 shares get a delivery at once | All pass within 3.4 s. The server peaks at 884 threads and 156 MiB. Release 0.8 deadlocks |
| The same, while two other crowds use those cores | 334 pass. The others are told to try later, or outlast the script's 45 s. Nothing hangs afterwards |
| 2,000 shares, 200 at a time | All pass within 5.6 s each. A delivery costs the server 26 ms of processor time, against 15 among 500 shares, as each turn reads the list of all shares |
| 73 tests of deliveries and mirrors, with a pool of two threads | All pass |
| A mirror starts with 5,000 owners' copies behind | No deadlock, and reads go on. But an offer of another share had no answer in 10 s |

That last mirror kept just one core busy. From reading, there were two causes. After each attempt's end, the loop that also answers offers went over all copies. And all 5,000 attempts put their questions to the grantors ahead of the offer's. Now an end costs no look at the others. Copies that were behind at the start, or have failed, begin 16 at a time, and each gives up that place after a second. A new version or request passes them.
