# Planted bugs in CI, in place of regression seeds

**Problem.** No test ran `testing/sim/plant.py`, so nothing showed that the simulation still finds anything. And 15 seeds were kept because each had once failed, though their histories had changed many times since.

## What had decayed

| Check | Result |
|---|---|
| Do the 31 bugs still apply? | No. One line had changed, so the script stopped before it built anything |
| Are they caught in 297 seeds each? | 27 were. Four were not |
| Do the old seeds find their bugs, once those are planted again? | 0 of 13. The other two seeds were kept for a mistake of the checker |

One of the four old bugs was at first planted too weakly, which was put right later. Its two seeds were not tried again.

| Missed in 297 seeds | Once caught by | Why, and what was done |
|---|---|---|
| Take an older version from a grantor that lags | 46 of 80 seeds that publish | 0 of 80 more. It seems that an older version no longer arrives. The network now repeats old news, and seed 92 caught it |
| Follow only on the first connection | 5 of 80 such seeds | 0 of 80 more. The last probe subscribed on a connection that then never broke. It now breaks, and seed 2 caught it |
| Wait only for the newest log's voters | 12 of 600 | Only rare. Seed 275 caught it on later code, and 520 seeds missed it on the next. A story catches it |
| Take an old leader's advance | 2 of 100 | Rare. A story in `crates/budget` catches it |

## Options

| Option | Why not, or why |
|---|---|
| Find new seeds for the old bugs, and keep those | The next change to a message makes them stale again, unnoticed |
| Store a seed's faults and times | The product's own timing moves under them, so the history is still another |
| 400 seeds for each bug, as before | 12,400 seeds at about 2 s is 13 minutes of 32 cores. A bug that 1% of seeds catch would be missed in one run of 55 |
| **Play seeds until one catches the bug, and give rare bugs a story** | Chosen. Each old bug but one already had a story, which is a stored history. CI now shows that the story fails with the bug |

Searching for all 35 took 8,176 s of processor time, build included, and was stopped with seven uncaught. So six rare ones are left to their stories.
A second search had caught all but two when it was stopped after 520 seeds and 6,125 s. Both then got a story. For the older version, 100 more seeds that publish had missed it too.
A seed counts only if it passes without the bug.

"Never ask again while parked" first passed its story. The product now has two ways to ask again, a probe and a need that has grown, so the plant removes both.

## A false alarm

One planted bug that only delays news was "caught" as a breach of promise 3: 1,455 replies against 1,451 units. The peers' reports matched the ledger, and one peer had sent five more replies than it reported.
They were five [free proofs of a page](free-proofs.md), which the checker counted as operations. 24 seeds without the plant had passed, so this could have failed any later sweep.
The checker now leaves free replies out of its counts. It still checks their version, but nothing in the simulation bounds how many are sent.

The lesson is to read why a planted bug was caught. The script prints each reason.
