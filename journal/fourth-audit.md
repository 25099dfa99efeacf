# The fourth audit

Since the [third audit](third-audit.md), batches can pass through mergers, the seals' keys change, and large revocations run in slices.
So the fault audit ran again on new seeds, and the tests that changed after 097e837 were compared with their earlier versions.

**No run broke a promise that the audit judges. One check and several tests had become looser.**

## Runs

`python3 scripts/fault-audit SEED`, with debug builds, two side by side on 32 busy cores. Each took under 3 minutes, played 23 rounds,
and passed all nine checks on its first try. Seed 42 has five grantors. The second pair followed changes to the choice of mergers.

| Seed | Code | Served | Receipts | Worst leak | Most without a majority | Counts met exactly | Read p99 and longest, ms |
|---|---|---|---|---|---|---|---|
| 41 | cbd1a14 | 301,700 | 731 | 48 | 56 | 133 | 352; 6,706 |
| 42 | | 237,407 | 729 | 43 | 55 | 135 | 320; 6,914 |
| 41 | 1618ee5 | 315,720 | 733 | 48 | 56 | 130 | 352; 6,849 |
| 42 | | 289,607 | 729 | 40 | 56 | 134 | 228; 6,356 |

Each had 106 to 152 kills, 19 to 27 pauses, 32 cuts, 22 to 32 power-offs, 4 to 7 bad disks and 12 faults of mergers at work.
No earlier check, limit or round of the audit has changed.

The third audit's tables of what is checked, and of what a pass does not show, still hold. In short, it judges promises 1, 2, 3 and 5, and
promise 4's refusals. It does not judge the 200 ms, scopes, holders, limits on leaves or clock jumps. Its mergers fail but never lie, its share
has one version, and its trees are too small for a revocation in slices. The simulation, the lab and the crates' tests cover those.

## By hand

On clusters made by `up`, at cbd1a14:

| Trial | Result |
|---|---|
| The README's quick start | The files match, the audit trail has the reads, and the revoked capability exits with 4 |
| `get` of 3,000 files with `--passes 1`, while the leader and a mirror are killed together | Four of four finished with the right bytes. They forfeited 31 to 54 of their 64 spare units |
| Homes of 8d05549 and of 097e837, all killed just after a revocation, and opened with the new build | The revocation stood, for a delegated child too. Old and new grants read the right bytes, also from the mirror alone. The same held after a second kill |
| `share --exclude '*.key'`, and then `share` without it | **The excluded file was published, with no note.** Only `.countdownignore` lasted from one run to the next |

## The tests that changed with the code

| Test | As strict? |
|---|---|
| `not_stranded` | **No.** One read served after the load excused a leaf's later refusals too: **restored**. By design it now passes a window that comes back only after the load, if more than a window of the count is left. Those refusals then fail only `entitled_served`, which can be void |
| Ledger, `owners` | Yes. A share is published again before a grant, since nobody else holds it. The case of a removed co-owner now asserts the opposite, in a test of its own |
| Command, `owners` and `restore` | Yes. Their folders really do lose over half of their bytes, so they take `--allow-shrink`, and `publishing` tests that guard. The order of owners is still exact |
| Replaced files | Yes. Each expects one exact outcome, and the command's test is stricter |
| `scenarios/faults`, and the mergers' overload | Stricter. The faults are closer together. The overload lasts 10 s for 4, with syncs of 80 ms for 120, and must still pass the fallback's wait |
| Mount, tools that go by dates | **No**, because the product promises less. A mount shows the owner's times, so `cp -u` and `make` miss a change that is older than their copy, and `rsync` one of equal size within a second. The test had `rsync` compare nanoseconds. [Since then](living-copies.md#times-in-the-mount) `make` and `cp -u` are tested with `--arrival-dates`, and plain `rsync` with times that lie a year apart |
| Python, a folder's `info`; command, an owner that becomes a mirror | **No.** The first ignored the size, and the second passed on an empty folder: both **restored** |
| Formats, sharing again | **No.** Times change the root, so an equal root no longer shows that the old library's key was read. **Restored**: only a library with the stored key comes to the new root |
| Content, a file that grows while it is hashed | **No.** It checks that the file is not shared, but no longer that nothing is stored: **restored**, in the product too |
| Three hosts' summaries | Easier: the paths are warmed first. Its assertions are the same |
| `scenarios/machines/cooperative.toml` | Not comparable with the files that it replaced. Waits are judged against the plain server, not 10 and 50 ms. It was later given 470 servers for 372 |
| Budget, client, grantor, and the rest of the ledger | Yes. Two new tests of power cuts allow a command one more gap between dials |

Nothing tested what `--version` prints. `usage.rs` now does.

## After the last fix

Seed 51 ran on the code of `45d8358`, beside the whole test suite. It passed all nine checks, with 337,128 reads served.
