# A second reading of the bugs that have no fix

## The problem

At release 0.7, 53 open bugs lost data, leaked or answered wrongly. A plan gave 16 of them no fix. Calling a bug a limit is the easy way out, so someone who had written neither that plan nor the bugs' files read each again. The verdicts are model-labelled, and rest on reading: no new attempt was built, except where a row says so.

The test for "no fix is possible" was this: ordinary work leaves the very same evidence, so that any rule which catches the bug also stops that work.

## No fix is possible

| Bug | Its ordinary twin, or the missing fact |
|---|---|
| [A true copy on FAT](bugs/get-takes-a-true-copy-on-fat.md) | Every fetched file on such a disk. The bytes that go are the share's own |
| [A passing link](bugs/passing-link-protects-nothing.md) | The same file, written by its real name |
| [A file that is reopened](bugs/reopened-file-published-half.md) | Every finished file |
| [A file mapped in another container](bugs/overlay-publishes-mapped-file.md) | Every finished file in a container. Five probes of the kernel saw nothing |
| [A failure that a job hides](bugs/unseen-failure-delivers-half.md) | A job that ignores a failed `grep` |
| [A resume from another device](bugs/resume-from-another-device-joins-versions.md) | A first seek, which sends the same bytes |
| [ffprobe's short shot](bugs/ffprobe-sees-short-shot.md) | It exits with 0 for each of 130 error numbers |
| [A cut outside a mount](bugs/cut-outside-a-mount-plays-short.md) | A program that is refused one shot, and reads another |
| [A foreign layer](bugs/foreign-layer-skips-after-a-refusal.md) | A sound retry after a top-up |
| [DuckDB in an archive](bugs/duckdb-mixes-reads-in-an-archive.md) | It fails on a local disk too, before we are asked |
| [An old restore](bugs/mixed-up-by-an-old-restore.md) | Release 0.4 never stored the fact |

## An attempt failed, and what is left costs more than the bug

The reader did not agree that these are impossible.

| Bug | The attempt | What is left |
|---|---|---|
| [ffmpeg's skipped segment](bugs/ffmpeg-skips-refused-segment.md) | 17 ways to refuse | A gateway that parses playlists, and pays for a segment ahead |
| [The first call of `generic`](bugs/first-generic-call-hides-a-refusal.md) | Another kind of error, which mended `isdir` only | A hook in every Python program of the environment |
| [A save at a plain rename](bugs/save-at-a-plain-rename-is-lost.md) | Holding the name open, which lost two saves of three | Taking no deliveries on that disk, for a race of two system calls |

## The plan was wrong, or too quick

Two of the 16 were narrowed after all, and stay among the ordinary open bugs. [A late removal](bugs/late-removal-undoes-anothers-addition.md) now yields once to another device's addition. [An absent owner](bugs/absent-owner-loses-its-say.md) is now waited for after a restore, or passed over by name.

## Eleven more

A later round of fixes left eleven, and they were read again in the same way. Each file has the reading.

| Bug | No fix, because |
|---|---|
| [A scratch folder that was shared whole](bugs/scratch-folder-passes-for-a-trim.md) | Its twin is every deletion |
| [A lost lender](bugs/lost-lender-keeps-its-loan.md) | Its twin is a lender that is cut off |
| [An absent owner](bugs/absent-owner-loses-its-say.md), in what is left of it | No device has the fact, or a name to doubt |
| [A killed peer's last counts](bugs/crash-loses-read-log.md) | No order of a send and a write is exact |
| [A worker that nothing shows](bugs/unknown-worker-is-delivered-half.md) | Its twin is a gateway that outlasts the block. A program that is given the folder is now waited for |
| [rclone's `--checksum`](bugs/rclone-checksum-keeps-a-retake.md) | The fix costs more: a second hash of every file |
| [A late removal](bugs/late-removal-undoes-anothers-addition.md), in what is left of it | The fix costs more: two owners could hold off a removal |

The reader did not agree on four. [The home from a snapshot](bugs/snapshot-answers-for-a-later-exclude.md) was mended. [The draft after two upgrades](bugs/draft-undoes-a-fix-after-two-upgrades.md), [the locked record](bugs/unshared-record-loses-a-deletion.md) and [the plain copy](bugs/plain-copy-replaces-all.md) each have a fix that is not built. All four arguments had looked for the missing fact in one place only, or had forgotten that a question needs no fact.

The draft and the locked record have since been mended. In both, the group had the missing fact, or could keep it as a trace.

## Rot under a new stamp

Someone who had written none of it read [this bug](bugs/rot-with-a-new-stamp-is-published.md), its script and the code that hashes and holds files. Nothing was built. The reader agrees that no rule can tell the rot from an edit, with one reservation.

| Where | Its ordinary twin | Verdict |
|---|---|---|
| tmpfs | Every save through a mapping whose page was read first. A test requires that to be published | No fix is possible |
| exFAT and sshfs | A file that is written again with its size and date, as by a reproducible build | No fact tells them apart. A question is possible, and costs more |
| Before the first `share` by release 0.8 | A reproducible build's renamed output | No fix is possible: the inode was never stored |

The reservation is about the failed attempt. It called both cases damage and exited with 0, so it does not rule out holding the file until `touch`, as on other disks. But there the question needs a new name or mode as well, and so spares a plain rebuild. On these two it would stop every such rebuild, and its answer would change the date that the build had fixed. A note that a read had met the damage adds nothing, since a read fails in the same way after such an edit.
