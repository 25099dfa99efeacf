# Large commands, and the memory of a large ledger

## The problem

Revoking 1 M capabilities ran in one entry, under the lock that consensus needs. It stalled everyone for 0.7 s and deposed the leader. A
grant to 20,000 holders held the ledger for 72 ms. The leader took twice a follower's memory, and under job churn nobody had seen growth end.

## Options for a revocation

Only the last was built.

| Option | Why not |
|---|---|
| Many small revocations, leaves first, and the answer at the end | The answer takes seconds, a holder can delegate meanwhile, and a change of leader leaves half of it done |
| Mark the top only, and have every check walk upward | A cost on every refill. It also cannot express "all that this holder has", which has a million tops |
| An index of the children that have units out | Refills would have to keep it |
| **A fence in the command's entry, then a sweep in slices** | |

A fence describes a selection: a list, a holder with the revoker's rights at that entry, or a share's grants. While there is none, a refill
pays one test of an empty list. The sweep marks children first, with the code that small revocations use, so the sums that `check` verifies
hold after every slice. A property test plays the same commands with slices of 1 to 4 and with none, and compares results, records and trail.

The receipt needs the busy leaves among a million idle ones. The search goes downward until it has looked at as many records as there are open
lines and runs, and then goes through the lines instead. The count in a holder's receipt has no running sum, so the sweep first counts, eight
times as fast as it revokes, and the answer waits for that. Waiting for the whole sweep would have passed a call's limit of 5 s.

A grant to many makes its records with no units, and funds them all in its last entry. That keeps it all or nothing without reserving anything.

The tests in `tests/ledger/work.rs` count the records that a command touches, on two ledgers of different sizes. They showed three more
walks through idle capabilities: the recall of a dry pool, a change of publisher, and a mirror's appointment or dismissal.

## Measured

`large-ledger`, with 1 M capabilities that each have a scope, and 2,000 open lines. One run each, in the thread's CPU time, on 32 shared cores
at load 50 to 110. A later hold is one commit at the leader: a slice replayed, and the next one decided.

| Command | Its own hold | Answered after | Later holds: number; p90; p99; longest |
|---|---|---|---|
| Revoke the subtree | 3.4 ms | 3.4 ms | 490; 5.6, 11, 37 ms |
| Renew it | 3.2 ms | 2.1 s | 492; 7.3, 12, 30 ms |
| Revoke the holder | 4.5 ms | 0.19 s | 3,970; 3.9, 8.4, 19 ms |
| Grant to 20,000 | 6.7 ms | 0.28 s | 44; 8.7, 36, 49 ms |

With three grantors and 20,000 refills a second (`bench refill --own-scopes --revoke-all`), the revocation was acknowledged in 8 to 20 ms, with no
election in three runs. The longest refill waits were 46 to 129 ms, on a machine too busy to say how much of that was the sweep.

**The long holds miss the aim of a few ms, and glibc's allocator is the likely cause.** A profile of the grant had 63% in `_int_malloc` and
`malloc_consolidate`. An earlier build of the example, with mimalloc, had longest holds of 4.2 ms for the subtree and 4.5 ms for the holder.
Turning off glibc's fast bins did not help. The program keeps glibc's [for an idle peer's sake](serving.md).

**A wrong guess.** A command that waited for its slices was at first sent again every few ms. Copying 20,000 names cost more than the slices
did: 1.4 s in all. The replica now watches its own ledger, and repeats the command once.

Work still grows with open lines: a revocation tells each of them, and a run's death forfeits each of its own.

## Memory

The allocator's ledger and the replica's start with the same pages, but each built its own records. Now, when one record in 32 is new or revoked,
the allocator keeps a clone as of an entry, and the replica swaps its ledger for that at the commit. Cloning at every entry would copy each busy
page every time. With 1 M capabilities, `time-ledger`, which holds both, went from 1,254 to 740 MiB. Ledgers are freed on a thread of their own.

Churn adds 0.9 KiB a job: two audit rows, a scope, and their indexes. It ends at the limits on history, 3 M rows and 256 MiB of scopes:

| Jobs | 0.5 M | 1 M | 1.5 M | 2 M | 3 M |
|---|---|---|---|---|---|
| MiB | 512 | 954 | 1,418 | 1,474 | 1,488 |

Lower limits would lower the plateau in proportion. They were kept, since the manual promises that history.

## Set-up

One command for each of 1 M capabilities cost 24 to 28 s of CPU in the leader's two ledgers together. Through three grantors it took 72 to 150 s
on that busy machine, where their threads waited for a core about as long as they ran. That is 5 to 11 times the rate of the set-up on 22 machines,
so the grantors were not what limited that one.
