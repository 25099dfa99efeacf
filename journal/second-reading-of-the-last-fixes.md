# A second reading of the tests that changed with the last fixes

A model that wrote none of them read the new and changed tests, oracles and scripts from 92439890 to a609d0ea. Rust tests were only read. Scripts and Python tests ran once each, on a build of a5867cc4 unless a row says otherwise.

| Test | What is weaker or fragile | What would make it strict |
|---|---|---|
| `test_transactions`, an overtaken rollback | Two passing rows expect the rolled-back file to arrive, which 92439890 held back. Its bug was called fixed | Done: [it is open](bugs/overtaken-rollback-delivers.md), with an expected failure |
| The same, `urls` and `urls_in_a_task` | They now expect a write with a keyword to escape. The test of one object for each task went with that cache | Mend [that bug](bugs/write-option-escapes-a-transaction.md). It has an expected failure |
| `readers.py`, `fetch` | It accepted any bytes before a cut, even after `revoke --wait` | Done: it accepts none |
| `random_show/folders`, `get` | A holder's `get` may exit with 2 if it names one file that differs from the newest. The oracle does not check that the folder published that file | Check that too. The manual allows the exit |
| The same, seed 10 | It [fails, and was not traced](leads-of-publishing.md). It has no bug file and no expected failure | Trace it |
| The oracles of `folders`, `owners` and `promises` | They are stricter, but none was tried on a broken build. The first two judge runs whose kills and watches depend on timing | Plant a fault for each |
| `a_missed_version_waits_for_its_stopped_source…` | It now stops the second mirror after `mirror add`. Nothing in the test checks that the first has asked it by then, so the test may pass without its trigger | Wait for a sign of that question |
| `lifetimes`, the dismissed cache | It is stricter, but allows 30 s by the clock, so a starved machine can fail it | Nothing, as the manual promises a time |
| `an_old_home_of_the_only_voter…` | It gives a wrong introduction 3 s to take effect, so a starved machine can hide the bug | Wait until one is refused |
| `replies_that_come_from_the_disk_together…` | It does not check that the file left the page cache. On tmpfs it only repeats its neighbour | Check that, or skip |
| [The held window](bugs/held-window-outlasts-a-move.md), and [the misnumbered row](bugs/upgraded-folder-returns-a-withdrawn-file.md) | Each has only a unit test, on a state that the test makes up | A story of the scheduler, and a record as release 0.6 wrote it |
| Six scripts that need `OLD_PROGRAM`, two scenarios, and `the_publisher_sends_a_crowds_file_about_once` | CI plays none of them. `unsignalled-mapping-hangs` is played, but may pass | Play them before a release |

The rest is as strict or stricter, and each new test asserts something. Three scripts were narrowed to what is left of their bugs, and the mended part of each has a test.

Each deleted script has a test in its place, or is back. Of 28 that were replayed, 21 pass, and the other seven were mended after that build. Three more were deleted later, and were only read.
On two busy cores, 33 new or changed scripts each showed their bug within 24 s, and six Python modules passed, among them the five that changed. Two later scripts showed theirs on 92439890. The last, `deleted-shot-fails-a-revocation`, was only read.
