# `log` and `diff`

## The problem

A studio's week showed that nobody could learn what had changed, or who had changed it. The answer had to come in under a second in a share of a million files and 100,000 versions, and show a holder only its own paths.

Comparing two manifests is cheap, since folders with one hash are skipped. The hard part is to find which of 100,000 versions changed one shot.

## Finding the versions

Only the last was built. The others were weighed by reasoning.

| Option | Verdict |
|---|---|
| Compare each version with the one before | `log` compares 1,000 in 0.2 s on many cores, so a quiet shot would take 20 s |
| Bisect by the folder's hash | Wrong. A revert gives a folder its old hash again, and both changes vanish |
| A list of changed paths in the ledger | It would outlast a prune, but has no bound for a version of a million files, and gives the grantors every name |
| An index on each peer | Each peer has other versions, a new mirror has none, and every way of storing a manifest would have to keep it |
| **A Bloom filter for each version, in the ledger** | Chosen. git keeps one for each commit |

The filter has each changed path and the folders above it, in 16 to 256 bytes. A version that changes over 128 keeps the upper levels only, where git would give up. The publisher makes it by comparing the two manifests, and not from the folder's list of changes, so new excludes and restores need no case of their own. A publisher that lacks the earlier manifest sends an empty filter, which matches everything. So does every version of an earlier release. A wrong match costs one comparison.

The same record has the version's root, its cause and its audit row. The row decides what "since its grant" means, by the rule that reads already use. The upgrade makes records for the versions that mirrors hold or capabilities follow. Only the followed ones have a row, so a holder sees no older ones.

## Who answers

| Option | Verdict |
|---|---|
| The holder lists both versions, with proofs | Two units for each changed folder, only 1,024 versions back, and no way to filter messages |
| The grantors give the messages, and a peer the paths | The grantors know only a delivery's common folder, and charge no unit |
| **A peer asks the grantors on the holder's behalf, and compares** | Chosen. One page is one unit. It is not proven |

An owner runs the same code on its own library first, and needs no grant. So `log` adds no rows to the audit, and works with every peer off.

No one device has every manifest: a mirror that was off has missed some. So a page names the versions that it could not compare, and the asker tries up to two more devices, unless a prune explains them. A frozen mirror would have cost each command 9 s, so the next peer is dialled after 0.3 s. Only the dial is repeated, as a question may cost a unit.

## Credit and messages

Deliveries that end together share a version, and the group knew only each one's common folder. Two nodes that write frames to one folder could not be told apart. A version for each would undo [what made 200 artists quick](submitting.md#200-artists-at-once). So a delivery that overlaps another carries four bytes for each of its paths, up to 256. Two larger ones are credited together, never by a guess. The ledger kept about 70,000 deliveries of a share, fewer than the versions that a log must reach, and now keeps four times the bytes.

A message can name any path of its delivery. So a holder sees it only if it holds all that the delivery changed. It sees a tag only on a version that its log has, but may `diff` from any tag since its grant whose name it knows.

A `diff` looks for each path's last writer in up to 1,024 versions, and stops at one that it cannot compare, since going on could credit the wrong person.

## Measured

`scripts/bench/history.py`, with a release build on tmpfs, at high priority on 32 cores that had a load of about 75. The share has a million files in 1,000 shots, and 100,000 deliveries of one file, most of them to a few shots. Times are in ms for the whole command, in three runs. A desk has no manifests, and asks the server.

| Command | The server | An owner's desk | A holder of two shots |
|---|---|---|---|
| `log` | 44, 27, 30 | 46, 28, 30 | 117, 220, 121 |
| `log` of a shot that never changed | 28, 33, 32 | 45, 48, 51 | 74, 161, 104 |
| `log` of one quiet file | 37, 28, 36 | 44, 46, 46 | |
| `log --limit 1000` | 202, 226, 228 | | |
| `diff` of the last version | 30, 21, 19 | 27, 26, 29 | |
| `diff` of the last 1,000 | 295, 311, 306 | 285, 290, 265 | |
| `diff` of all versions, for one or two shots | 93, 116, 98 | 74, 88, 86 | 700, 386, 356 |
| `diff` of all versions and paths: 77,018 changes | **2,929, 2,903, 3,501** | | |

Trying 100,000 filters is lost in a command's start. The last row misses the second. Its pages are made in turn, and each compares 1,024 versions to find writers, which alone takes 0.3 s in the row for 1,000. The rest was not taken apart.

Not measured: a disk with a cold cache, and owners that share the whole show in turn. Each owner has its own salts, so such versions may have no folder's hash in common, and would be compared in full.

The first way to fill the share used the real `share --path` code, and had slowed to 48 versions a second by version 2,500. A profile showed that each publication lists the share's directory in the library, which has two files or more for each version. With 105,000 files there, a `put` of one file took 0.60, 0.68 and 0.83 s.

## Making both cost what has changed

| Cost | Now |
|---|---|
| Each comparison parsed both versions of a folder of 1,000 shots, to find one row | A stored folder's head lists its chunks by checksum. Only those that the other side lacks are read |
| A page sorted its open paths again for each 128 versions, and `--json` built a tree for each change | The paths are indexed once, and the changes are written straight out |
| A publication listed the directory for leftover drafts, for the next pack's number, and for the packs that exist | A process lists it at its first publication. It then counts on from its last number, and looks for a pack by name. A prune still removes drafts |

A file with the next number would spare the first listing too, but adds a write to every publication. Subfolders would change what every release has stored. Neither was built.

The same share, in three alternating runs at high priority under a load of about 200. The old build is a release build and the new one a development build, so the gain is understated. The answers were equal.

| Seconds | Before | After |
|---|---|---|
| `diff` of all versions | 5.5, 6.1, 6.2 | 2.6, 2.6, 3.0 |
| Its processor time | 7.0, 7.0, 6.9 | 2.1, 2.2, 2.1 |
| `diff` of the last 1,000 | 0.92, 0.92, 1.26 | 0.62, 0.28, 0.43 |
| A receiver's first `put` | 1.26, 1.35, 0.96 | 0.78, 0.56, 0.79 |
| Its second | 1.07, 1.18, 1.17 | 0.12, 0.13, 0.18 |

The chunks alone had brought the processor time to 2.9 s. **No release build was timed on idle cores, so the long `diff` is not shown to take under a second.** Its five pages are still listed in turn, on one core.

## The audit

A mirror's grant to itself could not be told from an owner's once its record was collected, and an owner's must show. It now has an action of its own in the stored row, which records still call `granted`. Rows of 0.7 are hidden only while the capability's record says so. Hiding them by the device's present role could have hidden a former owner's reads.
