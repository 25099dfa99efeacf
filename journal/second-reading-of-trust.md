# A second reading of the changed tests

A changed test must be as strict as before, unless its rule has changed. This is a check of the changes since fd4c3a65 that had no second reader yet. The verdicts are model-labelled. They come from reading: nothing was built, and the only thing run was the fault audit's judge, on one made-up record. No test was changed as part of it.

## Weaker in the fault audit

These are in `scripts/fault-audit`.

1. **A commit after a revocation can pass.** `nothing_is_committed_after_a_receipt` excuses each name that was staged at the receipt, and `write_leaks_are_bounded` no longer counts names. Before, the names that appeared after a receipt could not exceed its `outstanding`. A record with a receipt for 0 units, 200 files staged by then, and all 200 published and confirmed afterwards, passes every check. The names staged in parent folders are excused too, whichever capability staged them. The rule is still tested by `no_commit_after_revocation` in the studio, for floods only, and by `a_revocation_stops_a_version_that_is_made_already_but_not_the_other_deliveries_in_it`. To mend it, look at the newest version just after the receipt, and allow no later name.
2. **Leaks are measured only for floods, and only for about a second.** Other receipts count as no leak. The look is a poll at 10 ms that ends before the network heals, so it misses a file that is staged later, or that is staged and deleted between two looks.
3. **The flood of folders is gone.** Both floods now send empty files, so no flood races the making of folders against a revocation.
4. **A published staged file is not seen.** `names_in` skips every file whose name starts with `.countdown-`, in versions and mirrors as well as in the receiver's folder. So `only_whole_files_show` cannot report one. The studio does look for these in versions.
5. **Mirrors are seen through `mirror export`, whose exit code is ignored.** Where the mirror need not be current, a failed export is an empty sight and passes. The last copy is now read from the store's objects, which shows that its bytes remain, but not that a version still names them.

The audit gained `deliveries_are_whole`.

## Weaker elsewhere

| Test | What it no longer catches |
|---|---|
| `slips_and_twins.rs`, `is_served` (read before it was committed) | It retries on every exit code but 0, 2 and 3. A passing 1, 4, 5 or 7 for a file that must stay used to fail the story. Retrying only while a mirror is behind would keep that. For a file that must go it is stricter, since an error no longer counts as absence |
| `a_home_that_hangs_holds_up_no_file_and_no_revocation_and_joins_no_parts` | The rule changed from a refusal to a wait, but the test waits for only 1 s. It would pass if a range of a replaced file were served later, or once the home is back. The new test of a stall uses an unchanged file |
| `a_jobs_exclude_is_no_loss` | The deletion is back, but in a run of its own. A new exclude and a real loss no longer meet in one run |
| `a_draft_does_not_replace_a_fix_in_the_first_share_of_a_mirrors_export` | It used a plain copy of a mirror's tree, whose record did not mark what was fetched. An export replaces that, so this test no longer stands for such a record |
| `random_show/owners.rs`, after a restore | Mostly stricter, as `share` must need no option. But once any watch has run, the refusal "no owner could hand in" is accepted for the rest of the run, and is answered with all three options at once |

## As strict as before, or as the new rule allows

- **`testing/nemesis`**, against the check that it was copied from. Python was compared by syntax tree, and Rust by tokens. Outside the studio, no check, limit, workload or timing changed, except that the `share` after a restore passes `--without` for destroyed mirrors, as the manual says to. The studio gained two checks, three planted faults and a worker that looks at versions. Its leak bound counts staged or named files, and a third of its revoked floods now wait until all 400 files have arrived. Hidden files are left out of the receiver's folder, where they now belong, but not out of the share.
- **Writes:** `edits.rs`, `commits.rs` and the unit test of `trim.rs`.
- **Mirrors:** `pruning/last_copies.rs`. The test of a true copy on sshfs went with its rule, and its bindfs half remains.
- **Access:** `thin_link.rs`, and the test of the library's grant in `mirror_upkeep/limits.rs`.
- **The portal:** `browser.rs` and `deliveries.rs`.
- **Publishing:** the stories of `slips_and_twins.rs`, `reverts.rs`, the added `--delete` in `fetched_copies.rs`, both `publishing.rs`, and the job's questions in `random_show/owners.rs`.
- **`recovery.rs`** vouches for a group of one. That is the new rule, and `sole_voter.rs` tests a reboot without it.
- **`state.rs`** takes the format from the constant.
- **`operating.rs`** waits for a line of the log, and **`stragglers/mod.rs`** only gains a test. Both were read before they were committed.

Not read here: `job_folders.rs` but for one test, and the oracle of `random_show/folders`.

## Mended since

The fault audit's points 1 and 4 are mended: it now fails if a version after a receipt has a delivery under that capability, and it sees hidden names everywhere but in the receiver's folder. `is_served` retries only exits 6 and 7.

Two more have new tests beside the weakened ones: `nor_does_it_join_the_parts_of_a_replaced_file_once_the_home_is_back`, and `but_it_hides_no_loss_of_the_same_run`. The other five were mended later:

| Check | Now |
|---|---|
| The audit's point 2 | inotify reports each file that is staged after a job's first receipt, until the round ends. That holds for every job, and for a team's members |
| Point 3 | A third flood has as many folders as files |
| Point 5 | An export must exit with 0, or with 3 or 6 where the mirror may be behind. That found [a needless refusal](bugs/export-takes-a-new-version-for-a-backup.md), which it excuses by its words. The last copy is read by an export, so a version must name it |
| A mirror's tree | `nor_one_in_a_plain_copy_of_a_mirrors_tree_of_0_7` uses the tree that release 0.7 recorded |
| `random_show`, after a restore | "No owner could hand in" is accepted only if some home's last version is really in no home's note. Otherwise `share` gets no option at first. It must ask about a new name exactly if some owner has never published, and a name is added to see that. Only then is it answered |
