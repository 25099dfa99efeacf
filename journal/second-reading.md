# Four readings of the changed tests

A test or checker that is replaced must be as strict as before. Each reading was by a model that wrote none of the changes. The first covers 3954324 to d41c526, the second goes on to 15ed3763, the third to 5620284a, and the fourth to ff09c4dc.
Nothing was built. Only the fault audit's judge was run, on doctored records. Measured figures are the authors'.

The first reading found eight milder checks. Six are mended, and two in part. The second found five more, of which four are mended. [The third](#the-third-reading) found nine, which are all mended. [The fourth](#the-fourth-reading) found three, which are open, and one weaker bound in the promises.
None that is left eases a check on revocation, on serving beyond a count, or on wrong bytes.

## The first reading

### The eight milder checks, as the second reading found them

| | Check | How it was milder | Now |
|---|---|---|---|
| 1 | The simulation's bound on empty revoked records | A sliced delegation that reserves units could leave one more set for each later read of its parent, even after its answer. One that was undone and repeated without cause would pass | **Mended.** Only reads during the call count |
| 2 | The simulation's excuse for a count of 0, `may_be_void` | It held if the holder, or an ancestor's holder, was ever named in a revocation. Such a revoked child could lose its count unseen | **Mended.** A holder's revocation that was answered before the delegation began excuses nothing. A unit test shows both sides |
| 3 | The simulation's last phase | Probes no longer waited for sweeps, which is stricter. But a sweep that stalled until the next command would pass. And a holder whose revocation was never answered waited 5 s before its probe | **In part.** Half of the seeds demand that sweeps end before the probes. The 5 s stay: a grantor may log the command for that long |
| 4 | The fault audit's judgement of `Exhausted` | Units still outstanding at the end counted as spent. A false `Exhausted` passed if they stayed stuck at a peer | **Mended**, with a doctored record |
| 5 | Unpaid fetches | The bound of 16 grew by one for each second without a fetch, and in the test for every second. A patient holder could flush a cache without paying | **Mended.** [The bound is 16 again](paying-for-misses.md), beyond the units paid. The holder must then be served at its first try |
| 6 | `Ledger::check`, "its credit is stranded" | Any awaited run counted as a claimant, even if its paths did not meet the leaf's | **Mended.** Only leaves that an entry had no steps left to compare are excused. The ledger marks those itself. A unit test in `check.rs` shows both sides |
| 7 | `testing/lab/tests/forecast.rs` | The bound of 1.1 notices a batch failed at 1.1007. It became 1.29 in the first second and 1.05 after it, or about 1.107 in all. Release 0.4 also lay on both sides of the old bound | **Mended later.** Seven runs whose jitter differs by up to 12 µs give 1.0993 to 1.1011, so the old bound lay within one run's noise. Their mean is 1.1000, and a further test holds it under 1.101 |
| 8 | The client's `a_stream_of_reads_keeps_to_three_of_many_mirrors...` | While the group answers, it expects all 12 mirrors to be dialed, not 3, as the new design does. Requests still go to exactly 3 | **In part.** Each mirror may be dialed once. A second test allows twice as many dials as mirrors have failed, and two more. When all 12 fail, all are still dialed: the last may be the good one |

One figure in docs/promises.md is weaker too. Beside a silent peer a leaf gets 14 units for each refill, not 16. So it falls behind at about 17 ms, not 20. In return it takes four silent peers to stop it, not two. Four ledger tests follow, with exact figures. The page's other changes are stronger, or name new limits.

### Changed soundly with the design

| Test | Change |
|---|---|
| The simulation's `revoke` | It also ends known replacements. They may be refused, and must now keep to the receipt |
| `ledger/histories/commands.rs` | A receipt is bounded by the sum over those replacements |
| `ledger/endings` | It is new. Its model changed once: a mirror stays while someone else who asked for it remains, and a former owner's mirrors end. It still compares every capability, both ways |
| `cli/one_version.rs` | Two ranges that got 206 were replaced, as such ranges now get 428. Both refusals are asserted |
| `cli/hosts.rs` | A repeated `init` succeeds, and must name the same group. One with another name is refused |
| `test_following.py` | A folder that changes during a copy arrives whole in the old version, where it raised. Both files' versions are checked |
| `--allow-unmirrored`, in several tests and the fault audit | The assertions are the same. `offers.rs` tests the new refusal. The audit's publisher always gives the option, so it never meets that refusal |
| `cli/owners.rs`, `mirrors.rs`, `restore.rs` | They give `--allow-revert` or `--keep-grants` where that is now needed |
| `cli/own_work.rs`, `receipts.rs`, `true_copies.rs`, `watching.rs`, `living.rs`, `relays.rs` | They expect the new behaviour, as exactly as the old |
| `cli/gateway.rs`, `content/damage.rs` | Rot now keeps the file's time. A plain overwrite is `replaced`, and has its own test |
| `budget/resting.rs`, the ledger's brief routes, the client's long reads | New exact results. A delegation must now work at its first try |
| `ledger/format3.rs`, `state.rs` | The digest and format numbers are those of format 6. Format 4 is still replayed, and now 5 |

### As strict, or stricter

- The fault audit keeps every old doctored record, and has eight more.
- The simulation has one more kind of fault. So an old seed may play another history.
- The recovery search keeps its bounds and planted bugs, and adds homes that move. Its model was only skimmed.
- `scripts/test`, the fuzz targets, the known cycles and the planted bugs check no less.
- Unit tests in source files follow renamed calls, and keep what they assert.
- The rewritten `random_archive` excuses a loss only if the request was taken. The second reading has the rest.
- The other tests that lost lines changed only imports, helpers and renamed calls.

## The second reading

### Milder

| Check | What would pass | Now |
|---|---|---|
| The audit's `versions_never_go_back` | After its revocation was asked for, a capability could go back from any version of which it got no byte, even one of its own. Neither new doctored record reached that excuse | **Mended.** [The client was fixed](bugs/r17-revoked-opens-later-version.md), and the check is the old one. A doctored record has this case |
| The script `sharing/shortened-file-not-published` | It was deleted while its case was open: a file that is under a minute old when the watch begins | **Mended.** It is back as an expected failure, and the README names the case. The fix was [later undone](bugs/truncated-file-never-published.md), so it shows the whole bug again |
| `test_a_second_worker_leaves_the_file_that_the_first_has_cached` | It lost its case for `simplecache` | **Mended** |
| The wait for sweeps in the grantors' `divergence.rs` | All had 60 s to end. Now each entry has 60 s, and the log may reach 5,000. That bound on entries is new, but sweeps that crawl would pass | **Mended.** `several_sweeps_take_no_longer_than_their_slices_take_to_commit` bounds their time on the paused clock |
| `verify` in `random_archive` | A sole mirror had to have each earlier version for which one mirror was counted. If the publisher was ever a mirror, the count is now put down to it, even after its dismissal. A false claim then passes this step | **Mended.** The publisher is an excuse only for a version whose bytes it has as a mirror, or had until the test destroyed them |

docs/promises.md was weaker in three places. All three promises have since been restored. The first two are not kept, and are among the README's known issues.

- A request that fails cost nothing. A fetch that was left behind [can cost a unit](bugs/abandoned-miss-costs-a-unit.md).
- A publisher can be charged for [twice its quota](bugs/handed-over-share-fills-quota.md) of capabilities.
- Not every limit gave a refusal that names it: a grantor or peer whose connections were all taken closed one.

The page also gains the limits on renewals, and says that `--vouch` and `remove --destroyed` take the operator's word.

### Changed soundly with the design

| Test | Change |
|---|---|
| `cli/living.rs`, and the guide "A week of versions" | They wait 0.6 s and 1 s before an edit, as a change within half a second of a look [must get the mount's time](bugs/make-misses-new-frame.md). The comparisons are the same. The test also waits for the version with `cat` first |
| The model in `ledger/endings` | A denial leaves a mirror that another owner asked for, by the rule that removals had |
| `cli/mirror_upkeep/own_stores.rs`, `pruning/last_copies.rs` | A `prune` that leaves files behind must exit with 6. The files are checked as before |
| `cli/watching.rs`, `receipts.rs`, the client's `reads.rs`, `ledger/format3.rs` | New exact results: two watches of a folder, a fuller receipt, a pool's holders, and the digest. The receipt's line about the mirror need no longer be its last |
| The client's `revoked.rs` | The sibling has an id of its own. The assertions are the same |
| `test_refusals.py` | It asks `cat_ranges` for `on_error="return"`, as the default now raises. The test of `reference://` covers that |
| `sharing/second-writer-publishes-half` | It shows the part that is still open. The mended part has a test in `cli/watching.rs` |

### As strict, or stricter

- Five checks that had been [eased earlier](eased-and-unexplained.md) are stricter: the audit's two excuses, the 200 audits, the fetch lines and the slow laptop.
  The 5 s for a revoked follower start at the first healing after its receipt. If none follows, there is no bound.
- `scripts/known-bugs/run` excuses 4 scripts as dependent on timing, not 16. Fourteen scripts left with their fixes.
- `cli/hosts.rs` keeps its reader connected, and still waits until the paused peer holds units.
- `cli/busy_mirrors.rs`, `mount/dates.rs`, `outputs.rs`, `on_demand/offers.rs`, `restore/identity.rs`, the fuzz target and the other Python tests gain cases. Two expected failures must now pass.
- Unit tests in source files keep what they assert.
- `restore/later_work.rs` only gained cases since it was written.
- But for `verify`, `random_archive` is stricter than its first form. It has more seeds, steps and faults, and in the end reads each confirmed version whole.

Seven of the testers' scripts, which are not in this repository, were compared with their replacements. All are as strict.
Five give `--allow-unmirrored`, which is what release 0.4 always did. `read-log-full-disk` fills what is free, and checks that the disk is full. `power-cut-loses-mode` is unchanged.

## The third reading

### Milder

| Check | What would pass | Now |
|---|---|---|
| The story that replaced the script `frozen-peers-get-returned-units` | The script wanted the healthy peer's first read within 200 ms. The story wanted all 24 within 1.3 s, so a late first read would pass | **Mended.** The first read has 200 ms, from when the silent peer connects again |
| The test that replaced `former-mirror-without-store-counts` | The script deleted one share's store. The test made all of `HOME/mirrors` a dead link, so a fix that noticed only that would pass | **Mended.** It has both cases |
| `a_mirror_copies_no_missed_version_that_nobody_can_read` | It counted every name in the store, and then only the versions' folders. A leftover draft or a missing tree would pass | **Mended.** It lists every name |
| `a_restore_takes_a_share_from_each_untrusted_owner` | It no longer checked the ledger straight after the restore, but only if a later command logged an entry | **Mended** |
| The script `sharing/shortened-file-not-published` | It waited 15 s, not 70. So it would still show its bug after a fix that publishes such a file in 60 | **Mended.** It waits 70 s |
| `a_read_while_the_disk_is_away_does_not_outlast_its_return` | It lost its first case, a mirror that starts without its disk | **Mended.** That case is a test of its own |
| The random show's sole owner | After a job's `--path`, any other folder may be refused. A false refusal of another job's folder for the very same path would pass | **Mended.** The test now works out for each path whether it must be refused. It demands those refusals, and allows no other, so [a job's retake](bugs/worker-cannot-retake-a-shot.md) must pass |
| The random show's restore | Its first form waited out exit 6. It then gave `--allow-revert` whenever that asked for it, so a needless demand would pass | **Mended.** It does so only after a prune since the backup. A demand with exit 2 must name paths, and each must have changed since the backup or since the folder was last shared whole |
| `nor_can_one_that_is_numbered_by_its_folders`, in the mount's `probes.rs` | After a refused look-up, going back to a frame was always refused. Now it is served if a repeated look-up is answered, so a player ends early if the refusal ends just then | **Mended.** That rule and its check were for ffmpeg alone, and both are back. Other programs never had it, as it [refuses other shots](bugs/mount-refuses-other-shots.md). They are [a known issue](bugs/other-player-ends-sequence-early.md), with a script |

One figure in docs/promises.md is weaker, as the cost of [a fix](bugs/frozen-peers-get-returned-units.md): beside a silent peer, another gets as few as 12 units for each refill while reads wait at others, not 14. That is no promise weakened in place of a fix. The leaf keeps its 16 units, and the rest go to its own reads at the other peers. It takes three waiting peers to get below 14, and going back would bring back the refusals. The page is stronger on floods and on hidden files. It now says that the known issues list where it is not kept.

`scripts/known-bugs/run` excuses 6 scripts as dependent on timing. Five of them are new. They cannot fail the run whatever they do.

### The deleted scripts

Ten left with their fixes. The first two rows above have two of them. Each of the others has a test of its case.

| Script | Test |
|---|---|
| `few-descriptors-blame-peers` | `a_get_that_runs_out_of_descriptors_says_so`, at four limits |
| `idle-top-up-revokes-job` | `reads_that_rest_on_a_peer_are_recalled_and_the_job_keeps_its_own`, in the ledger and not with real processes |
| `restore-trusts-removed-publisher` | `a_publisher_that_is_not_named_loses_its_share_until_it_is_given_back` |
| `first-folder-after-upgrade` | `no_copy_gets_the_base_of_release_0_4_because_the_real_folder_is_gone` |
| `overwrite-missed-on-exfat` | `share_and_a_watch_notice_an_overwrite_that_keeps_the_size_and_the_only_time`. It passes untried where exFAT cannot be mounted |
| `restore-refuses-touched-version` | `the_backups_newest_version_is_granted_only_if_its_publisher_still_has_it` |
| `absent-mirror-never-unshares` | `sharing_again_waits_for_a_mirror_that_has_yet_to_delete_the_unshared_copy` |
| `missed-version-not-retried` | `a_missed_version_is_copied_when_its_only_source_is_back` |

`pruned-file-comes-back`, `second-writer-publishes-half` and `other-player-ends-sequence-early` now show only what is still open. Each one's former case has a test.

### Changed soundly with the design

| Test | Change |
|---|---|
| `ledger/endings/top_ups.rs` | The capability that must be revoked now serves reads first, as units that only rest on a peer are recalled. New tests have that case, with exact counts |
| The model in `ledger/endings` | More ends: an heir's own grants, and a denied mirror that no owner keeps |
| `ledger/format3.rs` | The digest |
| The simulation's `appoint_all` | After a dismissal that was never answered, it [waits 5 s](bugs/simulation-outruns-a-dismissal.md), in which a grantor may still log it. That is a change of timing after a failed seed, but the manual allows the late command, and no check changed |
| `office/turns.rs` | Each device has its own time for revocations. Both bounds are still asserted |
| `cli/full_disk.rs` | The mirror that cannot check has no inodes left either, as a check now needs no block. Another is stopped while its disk is filled. The assertions are the same |
| `cli/restore/later_work.rs`, `pruning/last_copies.rs` | They give `--trust` and `--allow-unmirrored`. The new refusals have tests of their own |
| The watcher's `opens.rs` and `open_counts.rs` | Two tests left with the fix that was undone |
| `test_every_way.py`, `test_libraries.py`, `test_processes.py` | `blockcache::` and a maze of links must now work where they raised. The gateway has one more argument |

### Stricter

- `random_archive` excused every failed `mirror verify`. Now the test's own faults must explain it.
- The random show of several owners has a disk that comes and goes, and a restore. An old seed plays another history.
- The simulation cuts the grantors' power after a receipt in three seeds of thirteen, and `Ledger::check` covers debts.
- `cli/frames.rs`, `one_version.rs`, `outputs.rs`, `restore/identity.rs` and `ledger/fairness.rs` gain cases.

## The fourth reading

### Milder

| Check | What would pass |
|---|---|
| `a_file_that_only_the_publisher_has_passes_through_one_of_many_mirrors` | Its bounds are the same, but up to 19 failed rounds are played again. A ping of 200 ms at any of the four mirrors is excuse enough, though [the cause](bugs/stalled-mirror-fetches-twice.md) is half a second at the one that fetches. A delay in the test itself counts too, and so does a stall that the product causes. So on a busy machine a fault that shows in only some rounds would pass. Wrong bytes fail any round |
| The test that replaced `restored-publisher-cannot-serve-again` | The script wanted `grant --version` to succeed, with real processes. The test asks only the ledger whether the appointment is back. A `serve` that never took it up would pass |
| `late-reads-after-an-outage`, now in `waits/` | It keeps the bound of 0.1%, but plays a small studio in place of `fan-out`. A fix that helped only there would pass. Neither form can fail the run |

One bound in docs/promises.md is weaker. After `mirror remove`, a mirror got at most 64 reads for each source. Units at a former source, or at a source's earlier run that is not proven dead, now come on top, and the page sets no limit on their number.
For earlier runs that is the cost of [a fix](bugs/restarted-source-stops-a-mirror.md), which gave up this bound so that the mirror can fetch again. For former sources it was already so, and the page had not said it. The receipt counts those units, and no leaf passes 64.
The other change, from 17 ms to "15 to 17", follows from the 12 units that the page already gave.

`scripts/known-bugs/run` excuses 18 of 54 scripts as dependent on timing, where it excused 6 of 30. The twelve more are all new, so none that could fail the run has been excused. Its time limits are the same.

### The simulation's liar

The liar now answers no holder once the storm is over. No check changed, and only lies in the first 50 ms of the calm are lost.

[The diagnosis](bugs/simulated-liar-outlasts-the-storm.md) fits the log of seed 1964: two honest peers close at 6,580 ms, and the refusal comes at 6,604. The log has no answers to holders, so it does not show who refused.
One sentence of that note is wrong. A grantor did give that verdict for this capability, to two honest peers, at 5,638 and 5,680 ms. Both times the reader was a stranger.
One of those peers then took more units for the holder, and closed at 6,580. The other was told `Exhausted`, on a new line. So the liar is still the likely cause.

### The deleted scripts

Eight are gone. The last two rows above have two of them. Each of the others has a test of its case, with real processes.

| Script | Test |
|---|---|
| `ignored-path-behind-link` | `no_version_holds_what_a_line_names_through_a_link` |
| `job-before-upgrade-dropped` | `what_a_job_published_with_release_0_4_is_not_undone` |
| `old-tree-behind-link-refused` | `a_lone_tree_behind_a_link_is_set_aside_and_the_mirror_goes_on` |
| `part-publisher-beside-part-mirror` | `a_grant_needs_what_neither_a_part_publisher_nor_a_part_mirror_has` |
| `users-folder-named-as-a-version` | `a_users_folder_that_is_named_as_a_version_stays` |
| `worker-cannot-retake-a-shot` | `a_jobs_folder_may_redo_a_shot_that_it_never_had_but_only_with_a_later_file` |

`pruned-file-comes-back` shows only what is still open, and its former case has a test. `shortened-file-not-published` gains a second case, and shows its bug until both are fixed.

### As strict, or stricter

- `forecast.rs` keeps its assertions, and gains one on the mean of seven runs. That bound is 1.101, where the first was 1.1 for one run.
- The random show's sole owner now demands refusals, and checks their paths. By design, a folder that was never shared can now be refused too. One case may still go either way, as before: a folder that came before a job, and has since got all the share's files through `--path`.
- The random show's restore checks the paths that a demand names, unless an exit 6 came first.
- `random_archive` excuses fewer claims by a publisher that was a mirror.
- CI now plays the ignored tests in `cli/floods.rs`.
- The other tests that lost lines changed only imports and helpers. Unit tests in source files keep what they assert.

## Not read

- Changes after ff09c4dc.
- The scripts that are new in the fourth reading's range, but for the one that moved to `waits/`.
- Tests that are new, and what was only added to old ones, unless named above.
- In the first two readings, changes to a test that was itself new in the range read, but for `copies/whose.rs` and those named above.
- Whether the new tests cover all that each of the second reading's fourteen scripts did.
- Stored formats and recorded histories.
- The product's code, but for the few functions that these checks call.
