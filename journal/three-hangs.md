# Three rare hangs

Three tests hung now and then. Each was run as dozens of copies side by side, and each showed a fault in the system.

| Test | Cause | Change | Hangs before | After |
|---|---|---|---|---|
| Grantors move one by one | A grantor was elected at its new address. It could dial and commit, but nobody could dial it, not even to record that address | Followers stop heeding a leader that they have not reached for 5 s. `grantor add` also looks for a member at the address that it is given | 1 of 32 | 0 of 80 |
| A removed device's `serve` exits | A run without lines leaves the ledger as soon as its removal is decided. An idle check before the commit then forgot the way to it, and an idle run never asks | A run is kept while a notice waits for it | About 2 of 48, while the disk stalled | 0 of 72 |
| Refills across a change of leader | A follower applied and announced the new epoch before the leader had. The leader dropped the batches that answered | It keeps them until it takes office | 7 of 672 | 0 of 1,952 |

The first suspects were recent changes: the leader that gives way, the timing of links, and the commits of removed
devices. None was the cause. The second cause was found by reading, and a test of the ledger now forces that order.

Refusing a vote to a candidate that cannot be dialed would prevent the first hang sooner. But if that candidate has
the longest log and a third grantor is down, nobody could be elected, and the address could never be recorded.

A notice that is lost between two grantors still goes unnoticed by an idle run, until its next batch.
