# The eased checks and the unexplained failures of release 0.4

The [sixth audit](sixth-audit.md) and older entries left these. All runs were of debug builds, on 32 shared cores with a load of 60 to 200.

## Checks that had been eased

| Check | Now | What it showed |
|---|---|---|
| The audit let a revoked follower open a sibling's root at any time | Only a root that was published within 5 s of the first calm after the receipt | **A bug**, 51 times in one run: [a new handle took the sibling's version](bugs/r17-revoked-opens-later-version.md). None in a run after the fix |
| The audit excused any read that an on-demand mirror sent on among lying mergers | Only after a second's wait, and if that mirror fetched for others among the same lies | With no excuse at all, 1 of 3,136 such reads failed, after 2 s. The manual allows that, so the narrow excuse stays |
| 200 audits in flight could all but one be refused | 200 must end, and one may be refused only after it has waited 5 s | Passes. 170 were refused meanwhile |
| The simulation gave fetch lines 120 s to close | 61 s: their rest, and a second | Seeds 1536 and 2000 to 2219 pass, 2027 among them |
| A slow laptop could send a version 3 times | 1.5 times, through either kind of mirror | 20 deliveries sent it 1.00 to 1.08 times |

The first fix made another check fail. A revoked capability that had taken a sibling's root before it heard returned to its own last version under a new handle.
`versions_never_go_back` was then eased, in the belief that the two checks could not both hold. That was wrong: a capability now [keeps what it has opened](bugs/r17-revoked-opens-later-version.md).
The check is as strict as before, with a doctored record for this case, and seed 93 passed both in its one run after the fix.

## Checks that changed with the design

| Check | Finding |
|---|---|
| `not_stranded` excuses a unit for each open read | It must: nobody saw whether that read was served. Three tests of the checker hold it to that, and to windows that never come back. The simulation books every unit exactly, with no such excuse |
| Void children of sliced delegations | See the [second reading](second-reading.md) |
| The floor of 33 refills, 10 s for idle units, the thresholds of scores, `cooperative.toml`, the ladder and the slow path | They are figures of speed or size, and were left. No bug was planted to try them again |
| Deleted tests of congestion | `few_leave_a_busier_peer…` and `nobody_leaves_for_a_queue_that_both_peers_show…` have their subjects |
| Of a path's health | `a_newer_term_beats_all…` has both orders, and two others kept their names. Learning that answers are always slow went with its code, as pings now decide |
| Of the watch's pauses, and of inodes' dates | The tests in `finished.rs`, and `tools_that_keep_dates_copy_every_changed_file_even_one_that_was_changed_back` |

## Failures that were unexplained

| Failure | Outcome |
|---|---|
| A paused peer died of SIGHUP in the audit | **Reproduced** with three `sleep` processes under the audit's wrappers. If the shell that started them in the background exits, the stopped one dies of it, and only that one. If the shell stays, or each has a session of its own, none does. So it was not the product. The audit now gives each node a session |
| A leader that stalls is replaced each time | **Reproduced, and by design.** Ten pauses of 300 ms made one election each, never more. With 120 ms the elections thinned out after five. All 20 reads were served. The seven elections of a crowd's outage were not tried again |
| A SIGSEGV as a peer stopped | Not reproduced: 250 stops beside a reader all exited with 0. The cause is still only inferred |
| A test of strangers failed once | Not reproduced: its successors passed 100 runs of 100. The failure's output was not kept |
| Late or missed reads in six scenarios | Not traced. They were on designs that have been replaced, and need idle cores |
| `not_stranded` on 639 machines | Not traced, as that run's ledger is gone and the machines are not at hand |

## What nothing had checked

| Gap | Outcome |
|---|---|
| Jumps of the clock in real processes | Tried with a preloaded library: 20 jumps of up to 400 days either way, differing between processes. Each count of 3 gave exactly 3 reads, and each revocation stood |
| The name of a late refusal | The audit now judges it. It failed on 92 reads that blamed peers for slow commits, which was mended |
| The random show's one owner | It has three, with excludes, a disk that comes and goes, and a restore. The restore at once showed [two](bugs/restore-refuses-own-deletion.md) [bugs](bugs/restore-hides-path-refusal.md). Before those were added, of seeds 0 to 199 on one build, 199 passed both tests. In seed 99 the test itself did not wait for a watch to publish an empty folder, and the refusal that followed was right. It now waits |
| The simulation's planted "acknowledge before the write" | It caught it in none of 300 seeds. [It now does](bugs/simulation-misses-early-acknowledgement.md) |
| The audit's 200 ms, scopes, limits on leaves and resting units; liars beside other faults; a new leader under a resting leaf in the model; IPv6 through a firewall; a real suspend or reboot; a peer that moves far away | Not tried |

## Leads in publishing

| Lead | Outcome |
|---|---|
| A new owner's `--path` brought back a deleted shot | [Mended](bugs/deleted-shot-comes-back.md) |
| One owner's new ignore file stops another's watch | That is the rule: the other cannot know what must stay out. Its watch says so in `status`, and goes on once it has the file, as `a_watch_waits_for_another_owners_new_ignore_file_and_says_so` shows. Sending the text through the grantors would end the wait, but they are promised only its hash |
| An ignore file in Latin-1, or too long, exited 1 | Both exit 2 |
| A file's second name was published 10 s late | It took 0.2 s |
| `--watch --allow-shrink` published an empty folder | It refuses |
| A refusal to delete one's own file after a `prune` | `a_base_outlasts_a_prune` has that case |
| With its `.trees` emptied, `share` exited 0 and a read was refused | It does. `share` does not verify its library, and the read withdraws the file. The next `share` hashed it again, and it was read whole |
| A writer with `O_NONBLOCK` can meet the lease | [It can](bugs/lease-refuses-hasty-writer.md) |
| `--path` is refused after an upgrade from wire version 2 or 3 | By reading, it still is, and says to share the whole folder once. The changelog now has that step |
| A small disk that was never seen mounted can be missing | Not run. Its folder is then just like one whose files were deleted, so only the rule of halves can apply |
| A stopped `share` held up the next in silence | The next now says what it waits for: `a_share_that_waits_for_another_says_so` |
| `grant` leaves its capability live if it cannot print it | It still does, with exit 1. A command whose result cannot be written does its work, and `access` lists it |
| `ls --fold` does not fold negative frames | It lists each under its right name |
