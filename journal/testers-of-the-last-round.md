# What independent testers found after release 0.4

The testers were models. Each took one part of the product and tried it against the manual. Causes and fixes are in [bugs/](bugs/).

| Part | First pass, on 3954324 and early fixes | Second pass, on 3fa25fb |
|---|---|---|
| The core | 8 | 9 |
| Clients, and in the second pass publishing too | 13 | 15 |
| The operator's tools | 18 | 12 |
| All | 39 | 36 |

The second pass found nearly as many as the first, so the counts do not show that the bugs are running out.
The first pass's scripts were lost with their machine, and the bugs that were still open were reproduced from summaries.
In the second, each bug had a script that showed it and a control that passed. The simulation also failed 7 of 3,200 seeds on that commit.

## The second pass, by kind

| Part | Kind | Bugs |
|---|---|---|
| The core | The machine that a grantor had left undid a revocation, or stopped the group | 2 |
| | A removal ended or froze mirrors that should stay | 4 |
| | A former owner's mirror got later versions | 1 |
| | `revoke --share --path` gave the wrong exit code | 2 |
| Clients and publishing | What was left out got out | 3 |
| | Work was dropped or undone, with exit 0 | 5 |
| | With no lease, a file was published too early or never | 2 |
| | Python gave a wrong answer or a false refusal | 3 |
| | Parallel gets left litter, and the gateway refused a named version | 2 |
| The operator's tools | `prune` or `unshare` lost data | 4 |
| | A restore, an upgrade or going back lost data | 4 |
| | Ordinary work was refused, never ended or wasted a disk | 4 |

At least seven were new since 0.4: five in the core, one in the clients and one in the operator's tools. Many others were neighbours of a bug that had just been mended.

## What held

The core:

- 12 runs of random faults, with 488 faults, 2.6 million reads and 2,174 receipts. No revocation was undone, no count or receipt was passed, and no wrong byte came. The worst leak was 48 units.
  A known bug, "exhausted" after a top-up, showed in 11. The checker raised false alarms in 3, as it did not know that a revocation follows renewals. Late reads were not judged.
- About 450 random moves, reboots, empty disks and kills in groups of 3 and 5 lost no revocation.
- 368 grants with overlapping frame patterns agreed with plain lists.
- Renewals and roles of 0.4 after the upgrade, a chain of 1,024 renewals, and one `remove` of 1,200 roles beside a killed leader.

Clients and publishing:

- About 2,700 random versions under `get --delete`, with kills, watches and edits, lost no user's file.
- 500 random steps of two owners broke no rule and met no false refusal. Each of 84 bursts of changes under a watch ended in an exact version.
- Copies and shares of 0.4 after the upgrade.
- Python's ranges and nine kinds of open file across exhaustion and top-ups. zarr 3, h5py and pandas raised when the count ran out.

The operator's tools:

- 47 random runs of 40 steps, 23 of them with an upgrade, kept every pinned version whole. Four more stopped at the documented need for `--allow-exposure`.
- About 400 prunes beside `share` and `mirror verify` lost no pinned file.
- In 373 rounds of kills, simulated reboots, and moved, old and empty homes, the group always came back and no revocation was undone.
- Upgrades with a replaced, moved, empty or dead member. `restore` refused all of 245 cut copies of a log.

## Leads not followed

These are as the testers left them at 3fa25fb. None had a script, and most were seen once. Those marked ‡ have since been mended.

The core:

- `revoke --share --paths-from` with 2,000 paths and one typo took 50 s for an owner with no copy, and wrote 4,000 audit rows. ‡ With the peers paused, `revoke --path` and `access` each took 8 s.
- `remove` said that a peer's role as a mirror had ended, when only its on-demand appointment had. ‡
- `remove` names neither the pinned grants of an owner whose role it ends, nor a grantor or relay that the leaver added. ‡
- After the upgrade, repeating a `remove` of 0.4 demotes the administrators that it had said stay.
- After a mirror was dismissed and added again, `versions` showed 0 mirrors for a version that it served. ‡
- By reading: a member that was off during a move may keep to a grantor's old address in `names.json`, since the old machine has the key. ‡
- The limit of 1,024 renewals was in no page of the manual. ‡

Clients and publishing:

- Under `reference://`, `getitems(on_error="omit")` left out 4 of 7 keys of an exhausted capability. ‡
- A mapping raised `KeyError` for a key in Unicode form NFD. ‡
- A second Python `get` into a copy with a looping link raised `RuntimeError`. ‡
- A new owner's `share --path` from an old copy brings back a deleted shot. ‡
- A watch with `--path` that gained an ignore file outside that path stopped the other owner's watch from publishing. [That is the rule](eased-and-unexplained.md#leads-in-publishing).
- A plain `get` changes the time and the executable bit of a user's own equal file. ‡
- A folder that is respelled while it holds a user's file leaves empty folders that `--delete` never takes. ‡
- Not tried: FUSE, NFS, exFAT, full disks, ffmpeg and the oldest fsspec.

The operator's tools:

- `unshare` reported a mirror's copy freed while its disk was away. ‡
- `prune` makes a mirror delete its only whole version for one that can never fit. ‡
- `unshare` said that an intact folder no longer had its files after it was copied or linked ‡, and for an `unshare` that 0.4 had left pending. That release had deleted the publisher's record, so nothing is left to check the folder against.
- Just after an upgrade, `status` exited 0 while all three grantors were `recovering`. ‡
- After an upgrade with a dead member, a majority must be vouched for. The manual named only the waiting one.
- A peer that was left on 0.4 shows only as `silent`, and its log says nothing.
- The warning about a last copy was printed twice.
- By reading: nothing is set aside while the store's disk is away, so a former owner's copy could later be swept. ‡
- Not tried: real power cuts, NFS, the systemd units, and the guides as typed.

## Third pass, on the fixes

A tester of owners, mirrors and publishing found 6 bugs, all in what ends with a role. One of readers found 4. Eight of the ten had come with a fix.
Five were mended at once, and the fourth pass found three bugs in those mends.

## Fourth pass, on 0c15e4ca

| Part | Bugs | Kinds |
|---|---|---|
| The core | 10 | 6 in what ends or returns with a role, 2 of sockets that take all descriptors, 2 in on-demand mirrors |
| Clients and publishing | 12 | 5 in Python, 3 in `get` on FUSE disks, 2 of ffmpeg, 2 of changes that were never published |
| The operator's tools | 15 | 3 of versions that were lost or made unreadable, 4 after a restore, 8 in mirrors' upkeep |

What held:

- 42 runs of random faults, with 1,796 faults, 9.5 million reads and 8,952 receipts. Fifteen had a lying mirror, merger or relay. No revocation was undone, no count or receipt was passed, and no wrong byte came. The worst leak was 53.
  In 21 of them some other check failed, mostly on late reads at loads of up to 188, so the 200 ms was not judged. Others charged for replies that a reset or a lying relay had probably dropped.
- 296 of 297 random histories of an operator, 98 of them with an upgrade. The other was rot in a mirror's further copies, since mended.
- The README's commands but for the build and the tests, and all six guides, as typed. The units passed `systemd-analyze verify`. systemd itself and NFS could not be run.
- About 2,000 rounds of a user's edits in a kept copy, 930 under watches, and 3,514 publications of several owners.

Seven scripts for bugs of 0.4 could no longer finish their set-up. A tester replaced them, and a second reader found each as strict. Five now give `--allow-unmirrored`, one fills all free space, and one only needed `btrfs-progs`. Each shows its bug on 0.4, and passed on 0c15e4ca.

## Fifth pass, on the fixes in 2b56e83e

| Part | Bugs | Of those, new with a fix |
|---|---|---|
| The core | 7 | 7 |
| Mirrors and restores | 5 | 3 |
| Readers and publishing | 8 | 5 |

Not counted: grantors' folders from builds between releases do not open, and need not. Five of the core's seven came from one commit on who keeps a mirror up.
A reader of the manual found two more: a download resumed at a pinned gateway, which a tester found too, and a restore's silence about the shares that it leaves to their publishers.

Leads that the fourth and fifth passes left:

- Followers waited 5.3 s after a cut was healed, on a busy machine. ‡ One lying mirror's "window held" ended 525 reads although honest mirrors were serving. ‡
- `join` waits two minutes beside two frozen grantors, though the third says that there is no majority. ‡
- The first `mirror verify` after one upgrade twice said that no peer could repair a version that had just been read. ‡
- With the mirrors' disk unmounted, `prune` and `unshare` of the device's own share exit 1. So they do beside an unreadable `lost+found`. ‡
- A dismissed mirror that became the publisher did not count for its versions until `serve` restarted. ‡
- After a revert, `grant --version` exits 3 though an earlier version with the same root is held. ‡
- A share that began with `--path` refuses its sole owner's copied folder, in 17 of 43 histories. [Mended](bugs/first-path-refuses-copy.md).
- After its destination is moved, `get` applies no new executable bit or time, and says so. [That is the rule](leads-of-the-readers.md).
- Under fsspec's layers: `find` fails under two of them, `blockcache::` raises `KeyError` with threads, `cat(start=, end=)` returns the whole file, and `same_names=True` can return another folder's file. A layer's class cannot be pickled. ‡
- `mount` fails without `/proc`, and [now says so](bugs/mount-without-proc.md). The peer's unit probably cannot write to a `HOME/mirrors` that is a link. ‡

## Sixth pass, on 0ad7ce47

| Part | Bugs | Kinds |
|---|---|---|
| The core | 14 | 2 of offers that failed, 3 of floods, 4 in what an on-demand mirror charges, 5 in what a revocation, removal or restore ends or reports |
| Clients and publishing | 16 | 8 in publishing, 3 in `get`, 2 in the mount, 2 in Python, 1 of a resumed download |
| The operator's tools | 14 | 4 of deleted data, 3 of a wrong or mixed tree or count, 7 of versions and work that were refused |

Two testers found the same bug of a restored mirror. None of the core's undid a revocation, passed a count or delivered a wrong byte.

What held:

- 25 runs of random faults, 8 with a lying mirror, with 1,247 faults, 6.5 million reads and 6,737 receipts. The worst leak was 48. Waits were not judged, at loads of 80 to 260. Two runs were charged for more than the reader got, and one stalled for 2.5 s.
- 17,800 reads and about 5,000 commands against an exact model of counts, and 250 receipts of `remove`.
- 379 histories of two owners, 489 publications between prunes, and 16,000 threaded reads in Python during top-ups and revocations.
- 52 histories of moved, replaced and wiped grantors, 783 rounds of I/O errors and kills at a mirror, an upgrade, and all six guides.

The 189 scripts of release 0.4's bugs gave 180 right, 6 with no verdict, which have their replacements, and 3 bugs. Two of those have no fix. The third, a revocation behind a crowd, [is open again](bugs/revoke-waits-behind-a-crowd.md).
At 5620284a they gave the same, but for a script that now needs `--trust` for its publisher.

## Seventh pass, on the fixes in cdba5138 and 36f999d5

| Part | Bugs | Of those, new with a fix |
|---|---|---|
| The core | 6 | 4 |
| Mirrors and restores | 6 | 4 |
| Readers and publishing | 16 | 9 |

One of the new ones lost work: the main folder of a share that began with `--path` deleted a job's shot. One gave access: a restore let an untrusted administrator fill a mirror. Both are mended.

An auditor then played 971984aa. The fault audit passed all 21 checks with seeds 101 and 117, over 745 faults and 960,000 reads, with a worst leak of 40.
Six runs of the independent check all failed. Its checker does not know that a revocation follows a renewal, and each failure but the waits was traced to that.
At loads of 146 to 345, up to 11% of steady reads were late, so those runs do not show that the 200 ms holds.

## Eighth pass, on the mends in 971984aa

One tester found 10 bugs, 7 of them new with a fix, and no wrong bytes or new access. One lost work, and was older than these fixes. Two are mended, and that one in part. The others refuse work or cost a job reads, and are among the known issues.
107 histories of publishing, 81 rounds of debts and 36,512 reads of a shared cache held.

Leads that the last three passes left, unless a bug's file takes them up:

- A grantor with an emptied disk became the leader, and commits stalled for 2.5 s on a busy machine. [It is an open bug](bugs/emptied-grantor-leads-and-stalls.md).
- After a project is renamed, `share --path` leaves its other paths unreadable until a whole `share`. [Mended](bugs/renamed-project-left-unreadable.md).
- A `cp -a` copy of the main folder at a new path drops a job's shot, with exit 0. [Mended](bugs/copied-main-folder-drops-job.md).
- A watch of the main folder ends when a job adds a shot, and what it advises is refused. [Mended](bugs/job-ends-main-watch.md).
- Under a watch, an open file leaves the share when its folder is renamed, until it is closed. [It is an open bug](bugs/open-file-leaves-with-its-folder.md).
- `get --delete` deletes in a folder that is served as another share. [Mended](bugs/get-deletes-in-another-share.md).
- An `unshare` during a slow offer exits 0, and that `share` then publishes with no mirror. ‡
- A restore forgets an `unshare` that a mirror had not heard of, [which is the rule](one-gate-for-deletion.md#leads-that-were-left), and a killed watch's report. [The report is mended](bugs/restore-forgets-killed-watch.md).
- A former publisher that is off holds up sharing a name again, though it never made a copy. [That is the rule too](one-gate-for-deletion.md#leads-that-were-left).
- DuckDB fails on Parquet through the Python package, and less often through fsspec's local files. [The fault is DuckDB's](bugs/duckdb-races-seek-and-read.md).

## Ninth pass, on a21cac83

| Part | Bugs | Kinds |
|---|---|---|
| The core | 11 | 4 of a group that stayed down after members moved or changed, 4 in what a revocation, removal or audit covers, 3 of refused or late reads |
| Clients and publishing | 11 | 1 short clip, 1 loan that stayed live, 1 copy with joined names, 8 of hangs and refusals |
| The operator's tools | 11 | 4 of lost data, 3 in what a mirror checks or retries, 3 of a wrong version, 1 in a step of the upgrade |

What held:

- 11 runs of random faults, 5 with a lying mirror, merger or relay, with 939 faults, 3.8 million reads and 3,723 receipts. The worst leak was 55. Waits were not judged, and a lying relay had 8 reads charged that never came.
- 66 interrupted restores, 187 random histories of an operator, and 46,000 reads beside a watch under faults.
- A lived-in cluster was upgraded by the changelog from each of the four releases, and through all four in turn, and each backup was restored. The one from 0.4 passed its 227 checks again at ff09c4dc.

The tester agreed that a restore must name its publisher in `--trust`, and replaced that script of 0.4. It and the seven earlier replacements show their bugs on 0.4 and pass here. One of the seven first needed its set-up mended.

Ten runs of the independent check were played five at a time, with nothing else running. Seven passed. In one, [two followers waited 3 s](bugs/waiting-reads-go-back-one-at-a-time.md). Two failed checks on revocations, each where an id was revoked within 10 ms of its renewal.
An auditor found the checker wrong there: it does not follow renewals. With that revocation booked on the replacement, and no check changed, both records pass.

## Tenth pass, on the fixes in 7b9aa2f4

| Part | Bugs | Of those, new with a fix |
|---|---|---|
| The core | 5 | 3 |
| Mirrors | 8 | 2 |
| Readers and publishing | 12 | 4 |

Two of the new ones made one `grant` issue two capabilities, and one let a stray link withdraw published files. Those are mended. Two that can lose a version's only copy are older, and are open.

## Eleventh pass, on the mends in ff09c4dc

One tester found 5 bugs in about ten minutes, 2 of them new with a fix. Two undo work and one exposes a file. All five are open, so the testers have not run out of bugs.

An auditor played that commit too. The fault audit passed all 21 checks with seed 131, over 335 faults and 738,872 reads, with a worst leak of 51. Two runs of the independent check, unchanged, passed with 67 faults and 620,000 reads.

Leads that the last three passes left:

- After 100,000 revoked records, an old id's prefix is called "never issued", and a repeated `revoke --holder` exits 4.
- An upgrade from 8d05549 stalls until `--vouch` if two grantors had been replaced. An `unshare` that a mirror missed under 0.4 never ends.
- By reading, only the founder's `grantor add` reaches a member that is recovering.
- `mirror verify` keeps exiting 6 for a grant of some paths of a lost version, though those paths can be read.
- A pickled file is "replaced" in a worker though a mirror has its bytes. A killed Python `get` leaves its working file.
- Sequences named `a.mov.%04d` or `p.%04d.ts` gave ffmpeg short clips through the gateway, at 72985408.
- `get` spares only the newest version of another share, and a follower waited 4.4 s beside an absent peer.
