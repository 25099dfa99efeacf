# A second reading of the tests that changed with the leads

A model that wrote none of them read the changed tests, oracles, models and scripts from 95581f69 to 9c6188d4, and the history of `test_closing.py`. Rust tests were only read. Scripts and Python tests ran on a build of eeac5c1c, and five scripts with later fixes on one of a626cd24.

| Test | What is weaker | What would make it strict |
|---|---|---|
| Ledger `quotas`, the left share | It only grants, which moves the charges. Delegations [brought the first bug back](bugs/left-share-still-fills-a-quota.md) | Done: it was mended, with a test. The old test now allows [twice the quota](bugs/publisher-charged-twice-its-quota.md) again |
| `test_transactions`, strangers | Another thread's closed file had to arrive. Now it must be dropped, with a warning and a copy. The manual was changed to match, and `transaction-cancels-anothers-write` is still called fixed | Call it open: a warning and a weaker promise are no fix |
| The same, tasks | No story has a caching layer, where [an unrelated task's file is dropped](bugs/cached-transaction-drops-anothers-file.md) | Done: an expected failure |
| `test_closing`, the `return` case | Real pyarrow replaced it, and covers more. The old case now fails on 3.11, so nothing guards a return without glibc's `backtrace` | Keep the check of a return as the fallback, or open a bug for musl |
| `random_show/promises`, `run_task` | It accepts exit 2 after both kinds of emptying, and demands it for neither | Done: it demands exit 2 just when an earlier frame of the folder is still shared |
| `random_show/folders`, the oracle | Any folder that has lost most of its files may keep them, or delete them. `may_have_doubts` allows exit 2 even for a job's next task, and no run with `--path` clears it | Done, with mirrors and where the oracle is sure of what the folder saw. A doubt names its files. A new random test plays only jobs |
| `random_show/owners` | After a watch, 0 and "new work was published" pass whatever `codes` says. Without a watch it is exact | Done: it may ask only if `leftovers` has a file |
| `busy_mirrors`, the overwrite | It wants one success in ten tries, and excuses an exit 7 from 1.5 s, where the manual says 2 s. Only slow stagings are repeated, so a reader that never waits still fails | Sound enough, as a simulated clock tests the same wait. Time it from the refusal |
| `lifetimes`, the dismissed cache | The limit of 50 s became 120 rounds: 30 s of pauses, and commands of any length. Each round also commits a top-up, so the group is never quiet | Done: no top-up, and 30 s in all |
| `operating`, `status` | It asks again until a peer serves, so a false state at first passes | Done: it repeats only while that peer is shown as cut off |
| `job_folders`, two deleted tests | The rebuild that goes back is refused again, but `rebuild-cannot-go-back` says fixed. The open bug's script has only a deleted directory. The backup with no record is no longer put back by real `rsync` | Done: it is open, with a script of its own, and the test with `rsync` is back |
| Scripts `busy-dispatcher-starves-other-jobs`, `late-reads-as-peers-go-deaf` | Stories of the scheduler replace them. No test plays either load on real processes | Keep both as scenarios, with their limits |
| The simulation's operator | Any abandoned addition may be answered "no such name" | Accept that only if no log has the addition |
| Content, the large record | Its folder gained an untouched file after the test failed. A folder with none now reads its whole record | Done: the old folder is a second case |

The rest is as strict or stricter, or reverses an expectation as the manual does. That includes `put` in a transaction, which `test_closing` lost and `test_putting` asserts, and the longer exact list of `left` in `copies/whose`.

## The deleted scripts

Of 57, 48 were replayed, and 47 of those pass. For the first 43, a test was found in the place of each, mostly by its name in the journal.

| Scripts | Result |
|---|---|
| `publisher-charged-twice-its-quota` | Still shows, but its sum is outdated: the second owner now pays for its own three |
| The seven that were deleted after 8405f812 | Not played, for want of time |
| The dispatcher and the deaf peers | Not played, as the build had no `countdown-lab` |
| `deleted-file-with-a-digit-stays`, `repeated-rebuild-keeps-old-files` | Pass by exit 2. The deleted file is served until its owner answers |
