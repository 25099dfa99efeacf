# A device keeps what it has withdrawn

Its limits were narrowed later: [withdrawals go with versions](withdrawals-go-with-versions.md).

## The problem

A withdrawn file that is copied back by hand looks like new work, and only its trace in the ledger stops it. [It returned](bugs/untraced-file-returns.md) wherever that was missing:
beyond the first 4,096 of a version, beyond the last 65,536 of a device, after a restore, and from release 0.5. In the first three the publisher had known the trace, and had thrown it away.

## Options

Only the chosen one was built.

| Option | Why or why not |
|---|---|
| Refuse every new file in a share with a gap | That is all new work, in every share that was upgraded or restored |
| Count a restore as a gap | Each owner who rebuilds a folder after the disaster is refused its new files |
| Search the stored versions at each `share` | It needs no new state. But whoever withdraws a secret prunes next, and a restored group does not list the lost versions |
| Trace the difference from the backup's version | It misses a file that was both added and withdrawn after the backup |
| Keep all traces in the ledger | The grantors' memory would have no bound, and a restore would still lose them |
| Keep them only in the home | Both scripts of the bug would pass, as each has one device. A second owner would still bring the file back |
| Keep them with the versions, where mirrors copy them | It would also cover another device's oldest traces. It changes the stored versions and the mirrors, and a job would have to fetch the list |
| **Keep them in the home, and give the group those that it lacks** | Chosen. It takes one new command, `AddTraces`, and no new state in the ledger |

## Smaller choices

| Question | Choice |
|---|---|
| Are edits kept too? | No. A status file that changes twice a second would add 2.8 MB a day, and one large retake would push every withdrawal out of the group. A very large withdrawal now does that |
| Before or after the version is published? | Before, so that a kill loses none. The trace of a withdrawal that never happened is of a file that the share still has |
| Send the rest by publishing the same version again? | That adds rows to the audit, loses races, and gives each trace the newest number, so a folder could not undo its own withdrawal |
| Which number has a trace after a restore? | At most the newest version's, as the lost numbers are used again |
| A folder that is ahead of a restored group starts its record anew | It dropped its rows for deleted paths, and would have been refused its own undo. It keeps them now. What it deleted while the group was down had left no trace either, and does now |
| Which files did release 0.5 withdraw? | Those of a stored version at paths that the last one lacks, found once. A folder may put one back if it was served from there, and no other device withdrew it |

That leave was first given to every folder whose record is made again. An older test showed that a backup without its record then brings a file back, so only release 0.5's folders get it.
On real processes, release 0.5 withdrew a file and was upgraded. Two owners were each refused it, by hand and with `--path`. A job added a file beside it, and the first folder put it back.

A version that withdraws a file costs one more sync. One that adds a file reads the home's list, which has 16 MB after a million withdrawals. Neither was timed.

## What is left

In three cases neither the group nor the publishing device has anything that differs from the case of a new file. [The manual](../docs/publishing.md#old-copies) lists them.
Where release 0.5 pruned the file's versions, the fact is gone. In the other two it is in another owner's home. Asking that owner would make each new file wait for every owner's device.

## A second reading of the owners' show

[Its new oracle](trying-emptied-folders.md#the-owners-show) at b768949b was compared with 5d35e2c1. The checks of each version are unchanged, and so is everything for the two main owners. The earlier workload runs with its old oracle as the third test.

| The job's folder | Verdict |
|---|---|
| Is not emptied | As strict |
| Is emptied, with no watch | Stricter. Only the forbidden deletion is excused |
| May have been emptied under a watch, and is shared by hand | Looser than the rule. Once a watch had said "was emptied", any exit code passed, and so did new work that was left out, as the run with `--delete-unseen` hid it. Both are checked again |
| Is watched, and the watch has let go of files | Still a little looser. Until the shot is next shared by hand, and while most of it is lost, the test deletes all leftovers itself. That would hide a later deletion that the watch missed. The other owners' watches are held to that |
