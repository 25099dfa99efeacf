# Trying the last rules of release 0.6

A model that wrote none of the code tried these rules from the manual. It used a release build of 08e4de0f, with real processes on loopback and ext4, on a busy machine. Most cases ran once.
No case lost data, gave wrong bytes or brought back a withdrawn file.

## What was found

- **Two owners' unchanged folders make versions in turn.** If their top folders have different times, each `share` puts its own time back. Four such commands made four versions, with two hashes. On mounts only that time differed. The manual says that an unchanged folder makes no version. Release 0.5 does the same. Two watches do not loop: they made one version in 20 s. This is not mended.
- **After a restore, new names wait for every owner.** With the first owner off, the second one's new file was refused, although the share never had an exclude. [The excludes' limits](../docs/excludes.md#limits) say so, and the error names `--allow-exposure`. But the steps of a restore asked only one owner to share.
- **`--helper lic.py` does not match a script that starts with `#!/usr/bin/env python3`.** The job fails with its output kept, and the error names `python3`. A script with `#!/bin/sh` matches by its own name.

## The upgrade

Release 0.5 made a share with two owners, a mirror, three versions, two withdrawn files, and pinned, following and revoked grants. Everything was stopped and started with the new program, and each owner shared once.

| Tried | Saw |
|---|---|
| The audit trail, and the following grant's count | Every old row, and the same count |
| `get` with the pinned grant, and `get --delete` in a copy that 0.5 made | The right files and bytes |
| The revoked grant | Exit 4 |
| New work by each owner, with `--wait` | Published, and `mirror verify` passed |
| A withdrawn file in an old copy, with `--path`, by each owner | Exit 2. Also after a prune, with the withdrawing owner off |

## Old copies

| Tried | Saw |
|---|---|
| First owner off: an old copy with no record, whole or with `--path` | Exit 2 |
| The same with a record, and `--path` | Exit 0. The folder is called behind, and the file stays out |
| The second owner's new work, from its own or a new folder, with either the first owner or the mirror off | Published within about a second |
| New work with both off | Exit 6, naming `--allow-unmirrored`, as documented |
| After a restore, a folder that still has a file withdrawn before the backup | Exit 2, until that file is deleted |
| After a restore, a file published and withdrawn since the backup, with its owner off | Exit 2: from a new folder, from a copy with a record, and copied into a current folder |

## `run --output`

| The job leaves | Saw |
|---|---|
| Nothing, or a writer that ends after 2 s | Delivered whole |
| Nothing, but exits with 9 | Exit 9, output kept |
| An unnamed daemon, or a writer that sleeps for 9 s, also beside a named helper | Exit 1 after 5 or 6 s, nothing delivered |
| A named helper: in its own session or not, with a long name, by a path or a link | Delivered at once |
| A named helper with an output file open | Exit 1, nothing delivered |

The helpers were copies of `sleep` and small scripts, and no real display server.

## Teams and links

| Tried | Saw |
|---|---|
| Renewing a member's leaf under its mount | An open file and a new one read right |
| Renewing the team's grant itself | Needs `--revoke-delegated`, after which the mount is refused |
| A manager removes a portal with an owner's link | Exit 4. It could remove a plain member, and an administrator could remove the portal |
| 60 MB downloads, resumed after the viewer hung up and after the portal was killed | The right bytes, and one `delivered` row each, `in parts` |
| The same half of a file twice | No row |

## Lost and renamed files

| Tried | Saw |
|---|---|
| `get` of about 200 files, with one gone from the publisher, or from the only running mirror | Exit 6, naming it. All others arrived. Once it was back, only it was fetched |
| Renaming an open 80 MB file's folder on a following mount | The right bytes, 11 s later |
| Renaming an open file on a pinned mount, and giving its name to new bytes | The old bytes |
| A second rename, and a restart of the publisher | The pinned mount read the file by its first name |

## Not tried

Changes to read-ahead that came after this build, the bound of 65,536 hashes, relays, a reboot during the upgrade, and a real browser.
