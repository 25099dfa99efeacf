# A second reading of the tests that changed after release 0.6

A model that wrote none of the changes read each removed or changed line of the existing tests, checkers, simulations and scripts from 04a9c474 to 731344ab. All of it was judged by reading. Nothing was built or run, so the mends below are untried.

*Reversed* means that a new rule reverses the expectation, and that the new behaviour is asserted as strictly. Nothing changed in `scenarios/` or `scripts/fault-audit`, and no existing test became ignored or expected to fail.

## Verdicts

| Test | Change | Verdict |
|---|---|---|
| `random_show/folders`, the oracle | Allows four more outcomes, and demands none. Same seeds and steps | **Weaker** (1 to 4) |
| The simulated farm | The set-up grants by one raw command, after a test failed | As strict as in 0.6, but **a failing load was dropped** (5) |
| `true_copies`, the helpers | No `rsync -H`, and `du -l` | **Weaker** (6) |
| `restore`, three tests of excludes | They delete the folder's record first | **Weaker** (7) |
| Ledger `histories` | A receipt covers the whole chain of renewals | Its upper bound is reversed. "Promise 2" is **weaker** (8) |
| `finished_files`, the file that is never closed | States `--settle 60` | Reversed for `cut`, **weaker** for `lock` (9) |
| Content `a_sole_folder_goes_on_*` | Its last step has another setting for deletions | **Weaker** (10) |
| `one_version`, three tests | An unknown tool's bare range gets 428. A fresh file for each round | Reversed, but **weaker** for players (11) |
| `scripts/known-bugs/run` | Three plays, 200 s for 100 s, a skip without `OLD_PROGRAM` | **Weaker** (12) |
| Ledger `endings/closing`, `World::receipt`; mypy's settings | Each accepts more | Slightly **weaker** (13 to 15) |
| `writes/faults`, the kills and the failed sync | What was not published is taken back. The same seven kills, with that at the turn now before the rename | Reversed |
| Grantor `moved` | An earlier release's folder no longer restarts unaided | Reversed |
| The search of recovery's states | The upgrade distrusts every witness, as the grantor does. Same bounds and planted bugs | As strict |
| The allocator's check | An unconfirmed loan may wait beside a free window. The ledger's check demands that it is unused | Reversed |
| Ledger `renewals`, `top_ups`, `writes`, `capabilities`, `teams/random` | New exact results for old windows, used top-ups, restores and repeated renewals | Reversed |
| Ledger `endings`: `chains`, `roles`, `random`, `requests`, `mod` | The group finishes a removal, where the sender repeated it | As strict |
| Ledger `state`, `format3`, `formats_4_to_7`; the fixtures' writer | Format 8, and a new field. Old recordings are untouched | As strict |
| Budget `stories`; `plant.py`; `.ci/run` | One more kind of history; a renamed function; another order of steps | As strict |
| `finished.rs`, unit tests | An unclosed write holds a file, and a remote date counts for nothing | Reversed |
| `finished_files`, the plain share | Closes its writer first. A new test has the open one | Reversed |
| `publishing`, skipped files; `reverts`; content `a_folder_is_emptied_*` | Skipped files stay. Lost files with no other holder go, and are named. A rename is a real one | Reversed |
| `mirror_upkeep/farms`; content's harness | One more case and assertion; traces are checked in fresh runs too | Stricter |
| `mirrors`; Python `test_writing` | One read for two. A wait needs a mirror, and another test asserts the refusal | Reversed |
| `receipts/paths`, `receipts/requests` | Scattered links are revoked. An unconfirmed loan is hidden and gives nothing | Reversed |
| `run`; `restore/moving_over` | A stopped run exits with 143. A relay must be trusted | Reversed |
| `copies/whose`, `mount/names` | Each name is a file of its own | Reversed, but for the watch (6) |
| `portal`, wget | Runs the guide's line | As strict |
| `portal/endings`, `writes/turns`, `writes/users` | New since 0.6, then given a surer trigger or more cases | As strict |
| `writes/hostile`, `on_demand/offers`, ledger `copies`, the client's world, the receiver's and the mount table's unit tests | New fields, signatures or place | As strict |

## What is weaker

1. **The oracle's rebuilt folder.** `Source::ever` goes by a folder's name, and outlasts `make_empty` and a change of owner. So a new folder with no record, under a name that once had every file, may delete mirrored files that it never saw, or publish an old take over a newer one. The manual forbids both, and both used to fail as "work is undone". In `on_rebuilt`, skip `see` for a path where the folder has an earlier take. With mirrors, also skip it for a path that the folder lacks, unless it is the same directory and has new work.
2. **The oracle's `is_rewritten` is never cleared,** and copies inherit it. After one `put_back`, any deletion under `--path` may be ignored, or refused as "was emptied". Clear it in `Project::judge` after a whole share.
3. **The oracle's `is_renamed`** also excuses the refusal of a rename onto an existing path, or of bytes that the share has elsewhere. Add `newest.is_none()`, and that no path of the newest version has the take. Where the folder surely saw the old name, demand the refusal.
4. **The oracle's `on_moved_by_copying`** forgets the replaced takes of every file that the folder has, so its own undoing of an edit may be refused. The rule is only about files that the record has as deleted. Forget only paths that the folder may have last seen as absent.
5. **The farm.** With confirmed grants, `misses_that_wait_for_units_do_not_keep_a_fast_job_to_one_home` had 0.131% of reads late, against a limit of 0.1% ([the account](confirming-a-loan.md#a-test-whose-load-it-changed)). The raw command draws one number, as the grant of 0.6 did, so the old load is probably back. But a failing fault test's workload was changed until it passed, the cause was not traced, and no test shows the miss. Keep both loads: add the one with `admin.grant` as an expected failure, with a known issue.
6. **True copies.** The helpers now ignore hard links, where the rule demands that there are none. The new test covers `get` and the mount, but not `get --watch`, whose own test of links was removed. Have `assert_true_copy` demand that `find COPY -type f -links +1` is empty, except in a mirror's tree.
7. **Excludes after a restore.** The three tests no longer have a second owner share the same folder with its record in place, which is the ordinary case. Run each both ways, and with the record assert that `budget` stays out.
8. **"Promise 2" in the ledger's histories.** An id's bound is its own reads plus the receipt, which now includes earlier ids' windows. So a renewed id can overspend by that much. Take the lesser of the receipt and the former bound, the onward chain's worst leak, or compare the receipt with the reads of the whole chain.
9. **The default rest.** `lock` is made and never written, so the new rule does not hold it. Nothing now checks that a watch with no option publishes it, or that the default rest is 60 s. Run the test also without `--settle`, for `lock` alone.
10. **A folder with no record, no untouched file and no new work.** With `Deletions::Published`, which is `--allow-shrink`, it used to keep its files. The test changed the setting and does not assert the new result. Add that step, expecting `plate=1`.
11. **Players.** The row that let an unknown player seek in a changed file went, and no test names VLC, AppleCoreMedia or `icy-metadata`. Assert the redirect to `?hash=` for those three.
12. **The open bugs' runner** also repeats a script that crashed or failed its set-up, so two such failures in three plays pass. Stop at `NO_VERDICT`.
13. **`endings/closing`** accepts any number of entries after the eighth. Assert `counts.len()`.
14. **`World::receipt`** accepts five kinds of answer, where it took two. Match the kind to the command.
15. **mypy** now allows untyped calls in `_layers`, and in the code that moved from `_writing`. Ignore the single calls instead.

One gap is new, though nothing was removed. A restarted receiver now chooses between keeping a file and taking it back. None of the seven kills is aimed between the version's commit and its entry in the receiver's log, where the file must stay.

## Afterwards

The runner of the open bugs no longer repeats a script that gave no verdict. The other points stand.
Two later changes had no second reader: the test of a freed share in `tests/cli/owners.rs`, which now expects a refusal first, and the Python tests of patterns and transactions.

Points 6, 11 and 15 were then mended as proposed.
