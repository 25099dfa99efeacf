# A second reading of the tests that changed with the other kinds of bug

A model that wrote none of the changes read each removed or changed line of the existing tests, oracles, checkers, simulations and scripts from 29f9abc1 to 95581f69. All of it was judged by reading. Nothing was built or run, so the mends below are untried.

*Reversed* means that a new rule reverses the expectation, and that the new behaviour is asserted as strictly. "The first reading" is [the one after release 0.6](second-reading-after-0-6.md).

## Verdicts

| Test | Change | Verdict |
|---|---|---|
| The fault audit, `write_tree` | Adds a team's leaves to the team's own figures | **Weaker** (1) |
| `random_show/promises` | New, and then adds `--allow-revert` after a seed failed | **Eased** (2) |
| `random_show/folders`, the oracle | Points 2 to 4 of the first reading are strict again. Allows four more outcomes | **Weaker** (3, 4) |
| `random_show/owners` | The exact rule by types. Under a job's watch any deletion may wait | Reversed, but **weaker** under a watch (5) |
| `copies/whose`, `every_folder_*` | The `get` through a bind mount gained `--adopt` | **Weaker** (6) |
| `job_folders`, the watch and the table of losses | Mirrored files stay, with exact exit codes. The remake deletes the old directory, and the test of cards keeps it | Reversed |
| The fault audit, `leaks` and `landed` | Excuses a name that only earlier looks at the folder met, and the owner's slates. Three spoiled histories are caught | The checker was wrong. As strict |
| Ledger `devices_that_come_and_go_*` | The successor gets 64 less the leaver's 9. The sum is exactly 128, and a full place is still refused | Reversed |
| Ledger `teams/random` | Making a member a manager ends its suspension | The model was wrong: the manual already said that a manager "becomes a member too", and only administrators can do it |
| Ledger `endings/random` | Plays third ownerships, which its model now merges | Stricter. Earlier histories are judged as before, and `random_roles` has the unmerged ones |
| Ledger `histories`, `endings/closing`, `endings/confirming`, `World::receipt` | Points 8, 13 and 14 of the first reading. An exact refusal. `is_pressed` is drawn by itself | Stricter |
| Ledger `restores`; a member's delegation | Each had pinned its bug | Reversed |
| The ledger's and the allocator's checks | Know inherited windows, returning units and a member's reserved child. Two more invariants | Reversed |
| The search of reserves | The new rule for debts, with the same properties and bounds. Two more planted bugs | Stricter |
| `plant.py`; ledger `format3` | Also lifts the new clamp; a new digest for the unreleased format | As strict |
| `true_copies`, `finished_files`, content `publishing`, `restore/sharing_again`, mypy, the checker's own tests, Python's closes and mappings | Points 6, 7, 9, 10 and 15 of the first reading, and more cases | Stricter |
| `gateway`, the listed folder; `portal/versions` | Unsent files are no longer recorded. A playlist is redirected first | Reversed |
| `excludes`, `restore`, `writes` `receive_adds_*` | The refusal names the file. Paths add up | Reversed |
| `living`, `writes/hostile`, `random_show/faults` | Another trigger, as a new rule made the old one harmless. Same assertions | As strict |
| `receipts/requests`, `restore/later_work`, `restore/moving_over`, `writes/turns` | More cases and assertions | Stricter |
| Unit tests of parts, contacts, ways and excludes; `formats/people`; the harnesses | New fields, signatures or place | As strict |
| `one_version`, two tests of pins, now `pins` | Unchanged files are served. Both reasons are checked on a changed folder | Reversed, but **weaker** in timing (7) |
| The simulation, cut-off mirrors | The scripts' 0.9 s and 4 s are back, with one mirror. Three mirrors are expected to fail | As strict for a miss. **Weaker** for a follower (8) |
| The simulated farm | Grants by the client again, with the same limit | As strict, but **its failure was not mended** (9) |
| The simulation's tap, operator, seeds, peers and newcomer; the grantor's `comeback` | Free replies are checked. The 15 seeds, the 8 s and the 0.5 s are back | Stricter |
| The narrowed mirror's refusal | Tested again, but only after a prune | **Still eased** (10) |
| `restore/later_work`, a part of a folder; ledger `pruning`; content's restore | A job's folder is refused, and the main one keeps its later take. A restored mirror prunes only after a new `unshare` | Reversed |
| `scripts/rehearse-upgrade`; `known-cycles.txt` | One more check; a renamed module | As strict |
| `scripts/known-bugs/run` | Drops only the names of deleted scripts | As strict |

## What is weaker

1. **A team's writes are charged twice in the audit.** A pool's `served`, `forfeited` and `outstanding` already include its pooled leaves'. `Writers.finish` adds the leaves again, so `write_counts_hold` passes a team that was charged for half of what it wrote. Note `views[0]` alone.
2. **The random test of promises.** After `unshare`, the main folder had to share with no option. A seed failed there. Now any refusal that names `docs/` gets `--allow-revert`, though the stated cause is a rename in the copy. Record the old names of the copy's published renames. Demand exit 0 if the main folder has none of them, and otherwise that the refusal names only those.
3. **The oracle's emptied main folder** may keep its lost files even in a share with no mirror, and may do so with exit 0. The rule demands deletion in the first case, and exit 2 in the second. In `may_be_emptied`, restore `part.is_some() || !folder.was_whole` where there are no mirrors. In `Project::share`, fail a whole `share` of a folder that was whole if it says "was emptied" and exits 0.
4. **The oracle's rebuild** may go back to any earlier take if it has every name. The rule lets it undo only its own device's edits. Record which device published each take, and let `has_all` count in `on_rebuilt` only where the newest take is that device's.
5. **A job's watch in the owners' show** may keep a deleted file or delete it. Nothing there demands that a mirrored frame stays. And the test that a job's watch publishes a deletion was reversed, with no case left for a share that has no mirror. Add that case to `job_folders`: with no mirror, `rm job/sh/3` under the watch must give `1 2 scene`.
6. **`get --delete` through a bind mount.** No test now refuses it without `--adopt`, and none asserts what it does to the folder that is behind. Run it both ways. Without `--adopt`, assert that `reel` keeps its originals and gains `audio/mix`. Then share `reel` whole, and assert the refusal.
7. **Pins.** The old test pruned right after the next version. Every new one first calls `await_listings`, so none has a prune that comes before the reader has listed anything. Pause the gateway across `publish` and `prune`. Then demand, for `plate` and `?list`, the right bytes or 502 with the true reason. If `plate` is lost, add that case to the known issues.
8. **A follower behind cut-off mirrors.** The deleted script had four mirrors, as its bug was a wait at each. The new test failed with three, and passes with one, which cannot show that bug. The expected failure panics in `time_misses(3)`, so `time_refusals(3)` never runs. Make two expected failures, for "a miss is late" and "a refusal is late". List the bug in the known issues.
9. **The farm** passes only because its seed has another history, as [the account](limits-put-back.md#the-farm) says. The waits of 300 to 800 ms in a cold start have no test. Add an expected failure that plays seed 1 and counts from the start, and name them in the known issues.
10. **Other eased tests stay eased.** [The account](limits-put-back.md#not-changed) has E1, E3, E5, E19 and the slow fetch of E17. E1 still passes on one success in four tries, which is a rerun until it passes. Repeat it only when its set-up is seen to have missed, and fail on any other try. For the narrowed mirror, add the step before the prune as an expected failure, or have the manual say that it serves until then.

## The deleted scripts of open bugs

Each has a journal file that names a test, and each such test exists. For about 20 of the 120, mostly those of passes, hung disks and crowded paths, only the journal file and the test's name were read. These fall short:

11. **`run-cannot-use-overwrite`** is marked fixed, but only its message changed. `run` still cannot replace a file under `--overwrite`. List that in the known issues, with `put --replace` as the way out.
12. **`delegation-serves-14-members`** is mended only by a refusal: the same commands now serve no member. The limit is the issuer's bound on a leak, so that is defensible. Give its state as "refused", and say so in the changelog's upgrade steps.
13. **`wget-uses-up-link-on-linked-folders`** was about `--passes 3`. Its test used those up, and has `--reads 300`. Add the script's share with `--passes 3`, and keep the larger share as an expected failure. The mend is a refusal too, but the rest is now copied.
14. **`dismissed-cache-keeps-its-files`** allowed 30 s, and the manual says about 10. The test allows 50, counted from the last of three commands. Allow 30.
15. **`waiting-farm-swamps-healthy-mirror`** has a test that its author saw pass without the fix. It compares revisions only around one later, successful wait. Repeat all twelve `put --wait` between the two calls of `revisions`, and see that fail on the old program. If it does not, count the mirror's `statx` calls.

`wait-blames-a-healthy-source`, `unconfirmed-loan-is-called-live`, `audit-of-a-typo-is-empty` and `get-skips-frames-outside-the-grant` are also mended by words or an exit code. There the wrong words or code were the bug.

## Inherited windows and debts

No way was found to pass a count, or 64 units for a leaf.

- **`places.rs`** only narrows a window. Grants, credit and allowances are each clamped by `room_in_window`, above the clamp to 64 in `counts`. Revoking an heir frees at least what it inherited, and a renewal needs a whole place. Windows widen only when no revoked leaf has a unit out.
- **`debts.rs`** pays only through `take_units`, which lowers a count. Its search has one count with pooled leaves. A debt that passes through a reserved child, or a member's child, was only read.
- Lowering a team's limit, or taking back added leaves, ignores leavers' units on silent peers. The team can then have more out than its new bound, but not more than its old one. That was so before.

## What became of these

Numbers 1 to 6 and 13 to 15 were mended as described, and the expected failure in 8 was split. Number 15's test was not seen to fail for its bug, and the owners' show of number 5 still allows both outcomes. Numbers 7, 9 and 11 stand among the known issues, and 10 stays eased. Nobody read these mends, or the tests that changed later.
