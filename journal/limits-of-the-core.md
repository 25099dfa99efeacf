# The core's known limits, looked at again

These had no script. Each was either mended, or is here with the reason why not. "Read" means that nothing was run.

| Limit | How it was judged | Outcome |
|---|---|---|
| More old or empty disks than the limit, or a false `--vouch`, can undo a revocation | Read, beside the script of [a vouched move](bugs/vouched-move-undoes-revocation.md) | No fix. If no disk in a majority has an entry, the members' state is just what it would be had the entry never been made, and that group must come back |
| A mirror that reads a grantor's disk can forge claims | Read | Open, with no time to try. The key that checks a seal also makes one, and the next leader needs it. A signature on each advance would close that, at a cost on the path of every refill. Showing it takes a patched peer, so it has no script |
| Clones can prove each other dead | Read | No fix. A clone with the same key, name and hardware says just what the machine would say after a reboot. A process outside the first PID namespace proves no reboot, so the runner of known bugs cannot show it |
| Members are not rate-limited, and their connections share a grantor's room | Read. No flood was played | Open, with no time. Each request's work is [bounded](bounded-work.md), and commands that end access skip the queue, so a flooder can be removed |
| An on-demand mirror reads without a count | Read | No bug: an owner appoints it to just that, and the promises say so |
| A grantor that was outvoted under release 0.3 stays so | Read | No bug in this release. It takes no part, says why, and recovers once its folder is emptied |
| A build with other wording can be outvoted while it replays a log of format 3 | The recorded histories of format 3 replay to the same bytes from every snapshot | Not reproduced. The switch drops the remembered results, which held the wording |
| `show` lags, `top` misses refused readers, and the read log has gaps | Read | The gaps [were mended](bugs/read-log-gap.md). The rest follows from peers that spend units without asking, and is in the manual |
| A flooder can push out audit rows | The ledger's tests of floods | No fix in bounded memory. It loses its own rows first, and rows of capabilities that served reads are kept apart |
| Other owners can use up a former owner's quota | A test of the ledger | [Mended](bugs/handed-over-share-fills-quota.md) |
| The leader's guard against waking a collected record has no test | Read | No bug: the guard is there. The test is still missing, for lack of time |
| A repeat of a `remove` of release 0.4 ends roles that it had left | Read | Meant so: the receipt names each, and the changelog has the step |
| An administrator that is demoted keeps an ownership that it gave itself | Read | Left. A removal goes [one level down](what-ends-with-a-role.md), and names this role. Ending it would stop nobody, as that device could have added a third |
