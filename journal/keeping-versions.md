# How long a version stays

At 727ece5 the ledger remembered each mirror's last 16 versions. Under `share --watch` that is 8 s. After a show was deleted a shot at a time, the mirror's disk still
had all of it, but no version that could be granted did.

| Option | Why not |
|---|---|
| Keep every version until it is pruned | A watch makes up to 172,800 a day, and nothing would bound the grantors' memory |
| Keep the last 1,024, and one a minute before those | It is the smallest, but an owner could not tell whether a version that `share` printed is still there |
| Keep the versions that were the largest | The ledger sees only counts, so it would miss a show that was overwritten |
| Keep each for 7 days after it was replaced, and the last 1,024 for good (chosen) | It can cost 1.2 million records for a share, and as many again for each mirror |

The days count from the replacement, so a version that stood for a year still has its week. The time is the one in the log entry, which every replica sees alike.
No promise depends on it, and a clock that jumps ahead cannot take the last 1,024. A share that passes 2,097,152 versions within the week, which no watch can, loses its oldest.

A mirror's list is stored as before, so older snapshots open unchanged. In memory it is indexed by root, because each report looks for one. Each publication expires at most two versions,
and each report drops at most 16 from its mirror. Only `prune` passes over a whole list. `share` used to page through all kept versions to print its number, and now asks for the newest alone.

The options were weighed by reasoning. Neither the memory nor a `prune` was measured with a full week of versions. [1,900 were](refusals-and-stalls-left.md).

## Where a watch reports trouble

A note in the watch's home would need no ledger state, but only that machine would show it, and a studio looks at an administrator's `status` and at the grantors' metrics.
So the report is a command, repeated every 30 s while the trouble lasts. It has no expiry, because a watch that dies in trouble leaves its share just as far behind.
A watch that cannot reach the group cannot report, but `status` then shows that the group has no majority, or that the watch's peer is silent or cut off.
