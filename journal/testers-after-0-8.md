# Three new testers of release 0.8

Three independent testers took the core, the clients and connectors, and the operator's tools. Each had the promises and the known bugs, and looked for others.
They ran release 0.8 (cecff115) unchanged, so none of their finds came from a later fix. Each script showed its bug at least twice, and passed with its trigger left out.

## What they found

The counts are of scripts, and the harms are model-labelled. A few scripts show the same bug. [The index](bugs/README.md) has each bug's state.

| Harm | The core | Clients | The operator's tools | All |
|---|---|---|---|---|
| Loses data, or undoes confirmed work | 2 | 0 | 4 | 6 |
| Gives or leaves access | 4 | 0 | 1 | 5 |
| Wrong answers or bytes | 2 | 3 | 9 | 14 |
| Grows without bound | 1 | 2 | 0 | 3 |
| Refuses ordinary work | 2 | 2 | 2 | 6 |
| Slow | 1 | 1 | 0 | 2 |
| All | 12 | 8 | 16 | 36 |

Two of the operator's wrong answers hide the loss of a last copy, so the known issues list them as losses.

Three rules would mend most finds in the core. A look-up or a mirror's copy that is ended or outrun asks again. Every command that ends or sets something names what it expects, or has a fence. One command is one request, or keeps its record until all are confirmed.

## The record of clients' requests

The tester of the core wrote [a recorder and a checker](../testing/nemesis/clients/README.md). The checker catches six faults that are planted in a record. No bug was planted in the product.

| Runs | Faults | Jobs | Reads | Served | Confirmed files | Receipts | Worst leak |
|---|---|---|---|---|---|---|---|
| 22, of 40 to 100 s | 361 | 886 | 1,008,875 | 828,876 | 1,417 | 2,206 | 124 at one device, within its receipt and its windows |

The jobs had plain, delegated, pooled, team, edit and link capabilities, with 1 to 8 windows. They were topped up, renewed, and ended in ten ways.
The faults were kills, pauses, cuts, power cuts, old, empty, slow and full disks, moves, replacements, and a group that shrinks to one.

No run broke a promise. Five failed by the harness's own fault. In three, the shim for slow syncs aborted at an injected error, and those seeds pass without it. In two, a last probe exited with 6, as all grantors had moved while its device was idle. One more run timed out at such a probe, and is not counted.

It does not check speed, the full size, clocks, lying peers, the rules of paths and versions, mounts, groups of five, restores, upgrades, sites or relays.
It also missed bugs that release 0.8 is known to have. Its `require` never met an older peer, and its few moves and sole voters never hit the narrow moments in which a revocation is undone.

## What held

**The core**

- About 13,000 random histories of the ledger, with restores and reloads midway, and without `require`. In about 800, a replica that was loaded before each entry always agreed with one that was not.
- An edit capability that was renewed 1,024 times, and revoked by its first id.
- 42 replacements of grantors under a limit of 1,024 files.

**Clients and connectors**

- About 33,000 files were read through mounts, a gateway, a link, `cat` and `run`, while relays, on-demand mirrors and grantors failed. No byte was wrong, no read was over 3 s stale, and nothing passed for absent.
- 450 jobs read at once through one relay, 200 ms away, and none was refused.
- After each of 188 versions with swaps, respellings, links and holes, a mount, `get`, a watch, rsync and Python had the right tree.
- On-demand mirrors answered 13,000 requests as the publisher did, but for two leads below. 14 damages to a cache gave no wrong byte.
- `run` exited with 5 for each of 223 jobs that saw an error. 162 random private jobs delivered just what they had left, or nothing.
- `--passes 1` was enough for 11 tools on five kinds of tree.

**The operator's tools**

- Twelve random histories of about four minutes shared, reverted, tagged, pruned, lost devices and restored. No command without `--last-copy` deleted the last bytes of a tagged, granted or newest version. They had no receiver and no adopted folder.
- One flipped bit in, or the loss of, each file that a share adds to a mirror's home. `mirror verify` repaired it or failed, but for the store's own lists.
- A rehearsal and then a real restore. A backup and stores of release 0.7. A store that was moved with `cp -r`.

## Leads

None has a script. Some may have ended with the fixes since.

**Seen**

- After a restore, `unshare` says that it freed the mirror's copy, and leaves a whole `set aside` folder that nothing names.
- After a restore and a replaced server, `grant` advises `owners --add nas.removed-1`.
- A share that began after the backup restarts with one frame if its last publisher is a task, and goes first. The server's `share` is then refused.
- A large share's earlier publisher can keep a grant to itself, so `prune --keep 1` left two versions.
- `mirror verify` says "holds show whole" of a mirror that has one folder.
- `show` and `tree` of a renewed id say `revoked`, with no word of the live replacement.
- `grantor locate` once seemed not to help an idle device, which may have been a removed one.
- Under a grant of frames, a path through a link once gave 404 from the publisher, and 403 with an on-demand mirror of some paths.
- With mirrors, a gateway's `?stat` of the top folder sometimes lacks its time.
- A job's output folder named `.countdown-staged-1` is left out with exit 0, and then deleted.

**From reading, in the core**

- A late `grantor require` or `tag` has no fence. A late `owners --add` or `team member` may reach a new device or team that has the old name.
- `limit`, `receive`, `tag` and `grantor remove` do not say that they may still take effect.
- `revoke_abandoned` forgets a request that is refused as not yours. So a killed grant stays if its issuer has stopped being an owner.
- `link` and `mirror add --path` may have the races of a look-up.
- `revoke --holder` of a member writes a row for each of its team's grants, in one entry of the log.
- A removed administrator's `team member` stays, and the receipt does not name it.

**From reading, in the clients**

- A prune during a private job should refuse its new names, as an outage does.
- A mount that is killed and started again removes the note of its death. `unmount --check` should then pass a job that saw an empty folder.
- A device's `parts` record only grows.
- The portal takes `Countdown-Version` for a validator, but does not keep to that version.
- Any `DeniedError` makes Python kill the gateway, with its cache and old versions.

**From reading, in the operator's tools**

- The tests' shares are nearly all under 64 MiB, where an earlier publisher copies everything. They should be played once with that limit at 0.
- `tag` may count an earlier publisher that is off, and has the version only in place, as a mirror.
- A restore from before an `unshare` and a reuse of the name dismisses none of the old show's mirrors, so they get the new show.
- If another owner makes a share from after the backup again, a mirror whose store is behind a link sets nothing aside. The restore's last step then deletes its later work.
- The first `share` after a restore waits for no partial mirror.

Nobody tried a mount by a user other than root, links that lose packets, the Debian package, systemd, or thousands of tags or shares.

## The testers of the first fixes

Three more testers then read the fixes, and tried them on a debug build of 2649e9ac, each for about half an hour. Each find has its file among [the bugs](bugs/README.md).

| Part | Finds | Of those, from the fixes | What held |
|---|---|---|---|
| Publishing, editing and pruning | 11 | 8 | Six random histories of submits, grants, killed mirrors and prunes lost no granted file. Release 0.8 lost one in two |
| Reading by name, the portal and hung disks | 6 | 4 | 2,688 reads under 24 random sets of grants matched a model |
| The core | 2 | 1 | 2,173 acknowledged revocations stood through kills, and swaps between 0.8 and this release |

Only [one](bugs/python-denies-a-widened-range-of-frames.md) was mended at once. Most of the others refuse ordinary work. Their fixes stay, as those ended losses and wrong answers.

The fault check played ten runs, with seeds 90911 to 90920, at a load of 200 to 380 on 32 cores. None broke a promise about counts, revocations or bytes. Eight failed `refill_200ms`, and two of those `no_stall`. No run on idle cores shows that the load was the cause. One failed `call_waits_6s` with calls of 8.3 s, which the tester laid to a rule that 0.8 has too. One failed `members_change`, with no room for snapshots.

A real 0.8 group rolled to this release under the fault audit, with one grantor going back. The first run failed its look for stragglers, as the recording readers were already new. A run with another seed and older readers passed all 35 checks.
