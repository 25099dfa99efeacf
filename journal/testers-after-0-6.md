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

The number is not falling yet. The second pass took under half an hour, and 31 of its 39 finds came from fixes whose own scripts and tests all passed. Many were the other side of a new guard, which then refused ordinary work. Several losses came from accepting more: a rebuilt folder, or fsspec's own paths.

## The independent fault check

Four runs of 90 s played a5242cb2, as a debug build on a machine whose load was five to seven times its cores.

| Profile | Seed | Faults | Worst leak | Verdict |
|---|---|---|---|---|
| `reserves` | 21001 | 41 | 37 | Passed |
| `whole` | 21002 | 48 | 48 | Failed the 200 ms twice, which was not traced. Safety held |
| `studio` | 21003 | 138 | 17 | Passed |
| `old-home` | 21004 | 66 | 0 | Passed |
