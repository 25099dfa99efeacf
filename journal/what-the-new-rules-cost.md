# What the new rules cost

Release 0.5 (80544e2a) and 95f48e5f took turns, three times each, on an idle 32-core EPYC virtual machine. Both were release builds.
The second has the new rules for publishing, access, mirrors, recovery and free proofs, and counted writes.

| | 0.5 | With the new rules |
|---|---|---|
| `countdown-lab run scenarios/studio.toml` | Passed 3 of 3 | Passed 3 of 3 |
| Its 30,000 reads a second: p50, ms | 1.02, 1.05, 1.12 | 1.09, 1.09, 1.05 |
| p99 | 3.65, 3.71, 3.84 | 3.77, 3.58, 3.71 |
| p99.9 | 7.04, 6.14, 6.40 | 6.14, 5.76, 5.89 |
| A new job's first read: p99 | 8.2, 7.7, 35.8 | 8.7, 11.3, 8.5 |
| The first `share` of 20,000 files of 2 KB, ms | 165, 162, 164 | 238, 241, 244 |
| A whole `share` after one edit, the mean of 5 | 84, 87, 95 | 123, 122, 120 |
| `share --path` after one edit, the mean of 5 | 43, 48, 52 | 68, 65, 52 |
| `grant`, the mean of 20 | 16.1, 16.8, 17.8 | 20.8, 19.6, 18.8 |
| `delegate`, the mean of 20 | 15.1, 15.1, 17.4 | 19.3, 19.0, 16.9 |
| `get` of those files | 2,625, 2,797, 2,875 | 2,773, 2,798, 2,774 |

Reads are unchanged. `share` takes about 40% longer, and `grant` and `delegate` 3 to 4 ms more.
The likely causes are the [folder's record](a-folders-record.md) and the [request's name](naming-a-request.md), both of which are synced. No run isolated either.

The plan expected the rules to delete more code than they added. They did not: recording a fact, migrating to it, and the cases that testers then found took more lines than the guesses had.
