# A lab that can judge overload

## The problem

All 18 of the last runs of the three failures were void, and in `overload-then-half` 99% of the wait was in the lab's own run queue. Hostile agents shared threads with honest ones, and nothing bounded the open reads.

The stamps show three causes. These are single runs on 32 cores, in ms.

| Scenario | Generator late at p99 | Cause |
|---|---|---|
| `deep-tree` | 672 in one process; 88 with its agents in eight | Only in the seconds after the majority returns. A client with a backlog keeps the threads that also pace the reads |
| `fan-out` | 29 | Not traced. The lab used 11 cores in five processes |
| `refill-storm` | 156; 55 with 20 processes | The machine is full: 25 cores for 130,000 reads a second, or about 90 µs each at the peer and at the reader |

## What was built

- Agents with tricks get a process of their own, and any group may ask for some. A fault is widened by 20 ms only if more than one process takes part in it, so no check of safety got looser for that.
- `own_cores` confines the grantors, some servers or some agents. The scenario then chooses what the limit is.
- An agent has at most `give_up_ms` of its highest rate open. The control run uses the same code, so it now has a crowd's cheaper timer too.
- `plan` refuses more copies than devices, and events or agents after the end. `run` still plays such a file and lists the gap, so that older files go on working.

| Option for the bound | Verdict |
|---|---|
| Cancel each read at `give_up_ms` | Not built. It would hide reads that a peer never answers, and cap the longest stall |
| Drop new reads while too many are open | Not built. A stall of the lab would lose the reads that a check must see |
| **Let them wait in the schedule, with their time running** | Chosen. It costs no memory, and only a read that is already missed goes unsent |

A thread that only paces would always be on time, and was not built. On a busy machine it would turn void checks into failed ones, and CI relies on the difference.
On cores of their own, agents are late only through their client, so there the lateness counts against the product.

## What came of it: not shown

The one round after these changes had a host that kept the machine's processors waiting for 8 to 14% of their time. So no scenario has yet had a verdict that deserves trust.

| Scenario | Change | That run |
|---|---|---|
| `deep-tree` | Agents on 14 cores | Safety held. 30% late, 2,427 refused, refills 1,671 at p99. It took 9 s to recover from the cut |
| `fan-out` | Agents on 17 cores | Safety held. 4.0% late, none refused, refills 184 at p99 |
| `refill-storm` | Half the rate on one machine | Void: the generator was 541 late. In three seconds the p99 was 5 to 12, and in half of them over 2,000 |
| `overload-then-half` | Servers on 4 cores; 20,000 reads a second, and 120,000 in the surge | Calm 5 s after the surge, with none late from then on. The generator was 72 late |

The first two were called failures, with nothing to say that the host was at fault. Since then a starved machine voids such a run.
A first try gave `overload-then-half` two cores and 40,000 reads a second. They served 44,000 at most, and never got over the cold start.

`refill-storm` no longer asks for 100,000 refills a second on one machine. At its old rate, reserves left only 35,000 to ask for. It has a floor on reads instead, and `bench refill` makes the storm itself.
