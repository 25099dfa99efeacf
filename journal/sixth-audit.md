# The sixth audit

Since the [fifth audit](fifth-audit.md), mirrors fetch what they lack, units rest at a leaf's peer, the grantors keep excludes, and a device's following capabilities move together.
Someone who wrote none of that extended the fault audit to it, read the tests that changed, and listed what the manual still excuses.

**No run broke one of the five promises. Trying a sentence of the manual lost a last copy, which is mended.**

## What is new, and how it is checked

Two on-demand mirrors take part in all 33 rounds, so every old check covers hits and misses. Their caches hold a quarter of the file, and about 28% of their replies follow a fetch.
With caches of three quarters only 2% did, since up to 2 MiB also waits in memory for the disk.

| Promise | Load | Check of the record |
|---|---|---|
| A revoked holder gets at most 64 more reads, hit or miss | Revocations while the mirrors are killed, paused, or cut off from sources, grantors or readers | The old check of receipts |
| A removed mirror gets no more than its receipt says | A program with the mirror's key uses every leaf at every source, and keeps asking for more. Two sources sleep through one dismissal, and wake cut off | Its fetches against the receipt, and 64 for each leaf. The receipt is at most 64 for each source. The mirror serves no leaf over 64 more reads |
| It deletes what it holds | It is dismissed from both shares | Its folder has no byte when the command returns |
| Every byte is right, and a mirror checks what it keeps and sends | One on-demand and two full mirrors alter, shift, cut and replay replies, and deny the file to mirrors. A cache is overwritten, cut short and deleted under load | The old check of bytes. No read at an honest on-demand mirror fails its proof, and none is told that the file is missing |
| A failing mirror costs only time | All of the above, and a disk of half the cache's size | A reader that may choose its peer is never refused |
| Resting units are not lost | A reader stays connected to one peer, and moves its reads to another | It is served exactly its count |
| What is left out stays out | Each round adds a file, and names it in one `--exclude` just before the fault | A following capability lists none of them, after any round |
| Nothing deletes the last copy | A publisher is killed, its folder emptied, and it runs `prune` and `unshare` | The mirror's tree still has the bytes |
| A device never goes back a version | The old opens | They are now also compared across a program's capabilities |

A further check fails a run whose mirrors had no hit or no miss in a fault, whose liars left out a lie, or whose greedy mirror fetched nothing.

## Runs

Debug builds, two side by side on 32 cores with a load of 50 to 170. Seeds 81, 84 and 87 have five grantors. Each passed all 21 checks.

| Seed | Commit | Served | Mirrors' hits; misses | Receipts | Worst leak | Most without a majority | Fetches after a dismissal, of the receipt's | Reads among failing mirrors; longest, ms | Took |
|---|---|---|---|---|---|---|---|---|---|
| 81 | 752a1e6 | 461,009 | 147,207; 55,719 | 1,256 | 42 | 53 | 34 of 308 | 16,204; 1,161 | 5:47 |
| 82 | 5730fdf | 485,504 | 137,394; 57,926 | 1,251 | 41 | 48 | 79 of 287 | 5,899; 1,321 | 5:00 |
| 84 | 5730fdf | 531,712 | 171,141; 66,787 | 1,243 | 48 | 48 | 33 of 309 | 16,577; 1,003 | 5:36 |
| 85 | 71cd80c | 393,891 | 111,051; 47,493 | 1,234 | 51 | 54 | 73 of 303 | 7,261; 1,495 | 4:14 |
| 87 | 71cd80c | 522,170 | 151,185; 59,744 | 1,240 | 40 | 48 | 48 of 309 | 12,264; 145 | 4:30 |

Where no source slept, a dismissed mirror fetched at most 2 more. Two earlier runs did not pass:

- **A first run of the new rounds failed the check of roots.** Two revoked capabilities opened the version that was published just after their revocation. They took it from a live capability of the same device, before they heard that they were revoked.
  Every read in it was refused. No device can both keep its capabilities together and know of a revocation at once, and promise 5 is about delivered bytes. So the check now allows such an open.
  It also judges the root of every served read, which it did not before. Requests that bypass the client, and the roots in `tree`, are judged as before.
- **Seed 82 first stalled on 752a1e6, because of the liar.** It needed an old version in its own store to replay, and never had one for a mirror. It now replays an earlier reply.
  Two checks failed on that record, because the stall left out the span of the lies and the last publication. Both are now recorded after a stall too.

The check of lying mergers is milder in one way. A read that asks only an on-demand mirror may be told to go to a full copy, as the manual says. No such reads existed before.

One read in seed 81 was refused as `corrupt` where `replaced` was true. Its file was overwritten while the whole group and every peer but one restarted, before any mirror had it.
The manual allows that: a file that was edited and not yet shared counts as withdrawn.

### A refusal with the wrong name, not mended

At 71cd80c, with every grantor cut from every other for 6.7 s, 3,815 of 3,893 late reads were refused as overloaded, and not for want of a majority. Both exit with 6, and no check judges the name.
`--only no_majority` shows it. The link's state showed two causes. A leader counts as a sound path even when it says that it has no majority, so the other paths are not asked again.
More often, the current path was marked as having a majority while the others said that there was none. An answer from the cut-off leader probably does that.

## It can fail

Each check fails on a doctored record at every start, in 56 ways altogether. Three bugs were also planted together.

| Planted bug | What the record showed |
|---|---|
| `mirror remove` leaves the mirror's leaves live | 679 and 580 fetches after receipts for 0 |
| A dismissed mirror keeps its cache | 987 kB left, both times |
| A mirror sends cached bytes unchecked | **One bad reply at first.** The round now spoils more, for longer, and shows 22 |

## A last copy was lost

The manual let `prune` and `unshare` take a mirror's latest version if "another device is the publisher, and it is serving". A publisher whose disk has failed still serves.
With its one file deleted, a second owner's `unshare` exited with 0 and deleted the only copy.

The command now asks the publisher to look at its folder, as it does itself on that device. A publisher that does not confirm within 9 s counts as having no copy. Refusing every other owner would have needed no message,
but would teach them to type `--last-copy`.

## The tests that changed with the code

| Test | As strict? Was the change called for? |
|---|---|
| The simulation's unknown children | **No.** A sliced delegation that is given up leaves revoked records, so a change was needed. But any number passed under any parent. **Tightened** to the holders of that parent's sliced delegations. 43 such seeds pass. Counting only refused ones fails 3, as a retry may succeed |
| The lab's `not_stranded` | Milder, and called for: a read left open may have spent a unit unseen. Each explains only its own, and two new tests hold it to that. A leaf with more open reads than units left can no longer fail. A crash of the peer that answered now counts too, as a mirror need not hold the file |
| `a_mirror_that_lags_never_gives_an_older_version` | Yes. The same assertions in another order, since a lagging mirror now keeps what it fetched for the first read |
| `no_grant_after_a_restore…` | Yes. Its setup needs `--allow-revert`, and no assertion changed |
| The excludes in `folder_in_use.rs` | Yes. They asserted the leaks that were mended: a second `--exclude`, or a rewritten ignore file, ended the first. `excludes.rs` asserts the opposite, and still refuses a bad pattern |
| `a_file_that_grows_while_it_is_hashed…` | Yes. Its writer now closes the file, or it would be refused earlier, as unfinished |
| `deleting_takes_only…`, `…renamed_file_only_if…` | Stricter: the user's files must stay, and `p.9.exr` is now the copy's own, so only the scope protects it |
| `a_mount_is_a_true_copy…` | Yes. `unmount --check` now rightly finds several versions, and would name a refusal first |
| `a_link_widens_no_scope…` | Stricter: `get` must name the link, and not make it |
| `get_empties_no_disk…` | Yes. The file must still survive. `--delete` no longer tries the folder, so `--replace` alone meets the mounted disk |
| `strangers_can_join_in_a_crowd…`, now two tests | Stricter: every grantor is asked, a false `Join` too, and no log may move |
| The budget's stories that `leave` or `hop` first | Yes. The assertions stand, in the state that they were written for. `resting.rs` has the new state. Idle units must now be back in 10 s, not 100 ms, which is the design |
| `a_line_tops_its_stock_up…` | Its floor fell from 50 refills to 33, as resting units need fewer. It still tells the rule from its absence, but narrowly: 34 against at most 31 |
| The ledger's 12 units for a second peer, now 16 | Yes. They are exact figures of the new policy. `the_little_that_silent_peers_leave…` asks for less, to reach the same state |
| The refill model | Stricter: three searches run for both kinds of leaf. **None changes the leader under a leaf that stays**; the simulation and this audit do |
| The grantor's group tests | Stricter: 7 pings for 11, two more spreads in `rush.rs`, and new limits in `crowd.rs` |
| `make_misses_no_change…` | Stricter: it now holds with no option |
| Unit tests of congestion, health, the watch's pauses and inode dates | They went with their code. `score.rs`, `crates/link`, `src/watcher` and `dates.rs` have tests of their own. These were not compared case by case |
| `machines/cooperative.toml` | Its load is harsher, and its targets are the new ones. The p99 may be twice the plain server's, for 1.5 times, and 0.05% late takes the place of the p99.9 |
| `long_reads_leave_a_slow_path…` | One read milder, and called for: a reader now learns of the full copies only when it needs one |
| The unit tests in `score.rs` | Their thresholds moved with the tuning: a wait of 70 ms for 45, and 500 for 200. The scenarios, and not these, hold the targets |
| `the_ladder_fits_its_machines…` | Slightly milder: 30,000 devices may be up to 30,009 |

## What a pass does not show

The [fifth audit's list](fifth-audit.md#what-a-pass-does-not-show) still holds. Mirrors lie and are dismissed only while the group is whole. Each share has one file, so partial appointments, listings under lies and reading ahead
across files are left to the tests. So are the bound of 16 fetches, `--cache-size`, `share --watch`, and going back a version across processes. Nothing judges how long units rest.

## A second check, after the last fix

Someone who wrote neither the code nor the audit ran it again, in debug builds on 32 shared cores. Seed 93 has five grantors. 4ac5974 differs from 3bd5a0a in code only by the order of `usage`'s rows.

| Seed | Commit | Result | Served | Receipts | Worst leak | Most without a majority |
|---|---|---|---|---|---|---|
| 91 | 3bd5a0a | Passed all 21 checks | 608,881 | 1,248 | 36 | 48 |
| 93 | 3bd5a0a | Passed all 21 checks | 473,859 | 1,249 | 40 | 48 |
| 93 | 4ac5974 | **Failed `nothing_crashes`**, and passed the other 20 | 385,331 | 1,243 | 45 | 52 |

In the failed run, a peer that the audit had paused 0.6 s earlier was found dead of SIGHUP. Its log has no panic, and neither the product nor the audit sends that signal.
The shell that had started the audit in the background exited in that second, and a kernel hangs up an orphaned process group that has a stopped member.
That is the likely cause, but it was not reproduced, and it does not explain why only one process died.

To test that, seed 93 was then played once more on the same code, in the foreground. It passed all 21 checks, with 659,636 reads served. That fits the explanation, and does not prove it.

The refusal with the wrong name remains. In that run, 4,387 reads were refused as overloaded while no peer had a majority, and 1 for want of a majority.

These changes to tests were judged by reading them. None is as strict as before.

| Change | What it no longer catches |
|---|---|
| `misbehaving.rs`: 200 audits in flight may be told that the group is overloaded | A grantor that wrongly refuses or starves all but one of that member's audits. The checks of the honest reader and of the removal stand |
| The simulation's seed 2027: lines for fetching get their 60 s of rest first | Such a line that closes after 60 to 120 s. Readers' lines keep their limit, and a story in `resting.rs` bounds the rest |
| Its seed 1536: the final probes wait for sweeps | A probe that is slow or refused while a sweep is left over. Sweeps must now end within 60 s, which is new. The stated cause is incomplete: a sweep spares later grants, as `what_a_holder_is_granted_during_its_sweep_stays_live` tests. A revocation that was logged late would explain it, and [a later replay](bugs/probes-waited-for-sweeps.md) bore that out and ended the wait |
| `a_slow_laptop…`: under 1.5 times to the mirror, and under 3 in all | Readers that go to the laptop until it has sent 1.5 to 3 times, which misses the target of 1.5. Another test keeps 1.5 in all, for an on-demand mirror with readers in step. None does for a full mirror |
| The audit: a revoked follower may open a sibling's root | Any such open, however long after the device has heard of the revocation. That excused 392 of 10,645 opens in the last run, up to 220 s after the receipt. Served bytes are judged more strictly than before |
| The audit: a read that asks only an on-demand mirror may be sent on | Lying mergers that stop all of that mirror's fetches. The two runs of seed 93 used the excuse for none of 12,000 such reads |

The audit judges promises 1, 2, 3 and 5, and promise 4's refusals. It does not judge promise 4's 200 ms, jumps of a clock, scopes, the limit on leaves, or the name of a late refusal.
