# What each pass of testers found after release 0.6

Each tester was independent, used the real programs, and left out the bugs that were known. The harms are model-labelled.

| Pass | Part | Loss | Leak | Wrong answer | Refusal or hang | Brought by fixes |
|---|---|---|---|---|---|---|
| Release 0.6 | The core | 1 | 4 | 4 | 6 | |
| | Clients and connectors | 0 | 0 | 12 | 4 | |
| | The operator's tools | 5 | 4 | 5 | 7 | |
| The first fixes, at a5242cb2 | Publishing | 5 | 3 | 1 | 5 | 11 |
| | Deliveries | 3 | 1 | 2 | 6 | 10 |
| | Reading | 0 | 0 | 2 | 6 | 7 |
| | Access and operating | 0 | 2 | 1 | 2 | 3 |
| The starred kinds, at 29f9abc1 | The core, with a check of clients' records | 4 | 1 | 1 | 0 | 2 |
| | Clients and connectors | 6 | 1 | 7 | 1 | 0 |
| | The operator's tools | 2 | 3 | 3 | 3 | 0 |
| The other kinds, at 24d3a2c0 | Publishing and deliveries, two testers | 9 | 5 | 2 | 4 | 18 |
| | Access and mirrors | 1 | 3 | 4 | 2 | 9 |
| | Reading | 0 | 2 | 3 | 0 | 3 |
| At 0552ab10 | Restores, grantors and passes | 3 | 2 | 5 | 1 | 7 |
| At cfd53881 | The core, with a check of clients' records | 0 | 1 | 0 | 3 | 1 |
| | Clients and connectors | 3 | 5 | 7 | 2 | 7 |
| | The operator's tools | 4 | 2 | 3 | 2 | 4 |
| The leads, at 01e683a5 | Publishing and deliveries | 4 | 0 | 2 | 4 | 7 |
| At eeac5c1c | Access and reading | 1 | 3 | 2 | 3 | 4 |
| At a626cd24 | The later fixes | 4 | 0 | 0 | 2 | 4 |
| At 92439890 | The core, with a check of clients' records | 0 | 5 | 1 | 0 | 0 |
| | Clients and connectors | 0 | 1 | 2 | 2 | 1 |
| | The operator's tools, above all the upgrade | 2 | 2 | 1 | 3 | 2 |
| The last fixes, at 4006a158 | rclone, `get` and Python | 2 | 1 | 2 | 3 | 7 |
| | Links, restores and grantors | 1 | 2 | 1 | 4 | 6 |
| At a5867cc4 | `share`, flushes and held windows | 1 | 1 | 0 | 1 | 2 |
| At 4c8e921f | The fixes to those | 0 | 0 | 0 | 2 | 2 |

The number is not falling yet. The second pass took under half an hour, and 31 of its 39 finds came from fixes whose own scripts and tests all passed. Many were the other side of a new guard, which then refused ordinary work. Several losses came from accepting more: a rebuilt folder, or fsspec's own paths.

The later passes found 78, and 39 of those came from fixes. The rule for emptied folders has now brought new losses both times that it was chosen. It guesses a task from the names of files, and each tester found other names. CI found one more, in which [the upgrade stopped a sound grantor](bugs/upgrade-outvotes-a-sound-grantor.md).

From cfd53881 to a626cd24, testers reported 57, one of them twice, and 27 came from fixes. [The second reader of changed tests](second-reading-of-the-leads.md) found two more.

From 92439890 on they reported 40. The first three testers found 19, of which 3 had come from fixes. The next four tried only the newest fixes and found 21, of which 17 came from those. Many of these were answered by undoing the fix.

## The independent fault check

Four runs of 90 s played a5242cb2, as a debug build on a machine whose load was five to seven times its cores.

| Profile | Seed | Faults | Worst leak | Verdict |
|---|---|---|---|---|
| `reserves` | 21001 | 41 | 37 | Passed |
| `whole` | 21002 | 48 | 48 | Failed the 200 ms twice, which was not traced. Safety held |
| `studio` | 21003 | 138 | 17 | Passed |
| `old-home` | 21004 | 66 | 0 | Passed |

Six more played f49d4a58 in the same way, under a load of eight to nine times the cores. No count was passed, no revocation undone and no byte wrong.

| Profile | Seed | Faults | Worst leak | Verdict |
|---|---|---|---|---|
| `reserves` | 22001 | 75 | 38 | Passed |
| `whole` | 22002 | 62 | 48 | Three checks of a receipt's figures failed |
| `studio` | 22003 | 121 | 18 | Passed |
| `old-home` | 22004 | 75 | 2 | Passed |
| `no-crash` | 22005 | 65 | 51 | Failed the 200 ms once. 32 reads ended late, those shown after 10.3 s |
| `links` | 11045 | 33 | 49 | Failed the 200 ms twice, and one check of a receipt's figures |

A receipt now counts the units of a renewed capability's earlier ids, and the checker lacks that rule. All three capabilities whose figures failed had been renewed.

Four more played 92439890 beside CI, under a load of six to eight times the cores.

| Profile | Seed | Faults | Worst leak | Verdict |
|---|---|---|---|---|
| `whole` | 23001 | 67 | 46 | Failed the 200 ms twice, and two checks of one receipt's figures, which named more units than the audit. The figures are [the checker's mistake](last-test-of-core.md); the waits were not traced |
| `reserves` | 23002 | 66 | 36 | Passed |
| `studio` | 23003 | 77 | 19 | Passed |
| `on-demand` | 23004 | 79 | 49 | Passed |

[A tester's eleven runs](last-test-of-core.md) played 92439890 too. The last four played release builds, and passed every check, the 200 ms included.

| Profile | Seed | Build | Seconds | Faults | Worst leak |
|---|---|---|---|---|---|
| `whole` | 25001 | 42d04a22 | 90 | 90 | 48 |
| `reserves` | 25002 | 42d04a22 | 90 | 49 | 45 |
| `studio` | 25003 | dc8b71f9 | 60 | 97 | 23 |
| `old-home` | 25004 | dc8b71f9 | 60 | 70 | 2 |

## The first testers' scripts, at the end

All 249 scripts that failed on release 0.6 or stood for its known bugs played a release build of dc8b71f9, beside CI. 237 passed.

| Scripts | Result |
|---|---|
| [Seven that were known to fail](leads-of-publishing.md#the-testers-scripts-that-still-fail), `publisher-charged-twice-its-quota` and `slow-grantor-disks-hold-steady-reads` | They still show, and are known issues |
| `busy-dispatcher-starves-other-jobs` | It missed reads beside CI, and passed once on idle cores |
| `wget-obeys-the-sites-robots` | It lacked nginx, and passed with it |
| `farm-uses-up-receivers-descriptors` | No verdict: it could not start a thread |

The scenarios `studio`, `hostile`, `laptops` and `hopping` passed once each on 42d04a22. [The brief's three failures](what-the-fixes-cost.md#the-briefs-three-failures) were void.
