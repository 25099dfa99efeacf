# `--wait` counts the publisher's own files if a mirror has adopted that folder

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Two users publish one folder, and the one that has become a mirror adopts it. The other's `share --path --wait` exits 0 with no copy made. Once he deletes his frames, nobody can read them.

docs/publishing.md allows the shared folder, and says to use `--wait` before deleting files (M3). docs/mirrors.md tells an owner that becomes a mirror to adopt its own folder. Neither command warns. In release 0.6 too: yes.

## Cause

[wait-counts-the-sources-own-folder](wait-counts-the-sources-own-folder.md) undid only the automatic adoption. A mirror still confirms any file in an adopted folder, and the wait does not ask whether that is the very file that was shared, as the check of `unshare` does.

## Fix

The shared files themselves are no copy, whoever has adopted them. Once a mirror has confirmed some files, the wait asks whether it has adopted a folder. If so, the wait sends the marks of its own files, as `unshare` does. The mirror then confirms only files with other marks, or in its store. A file with no mark, as on sshfs, is taken for the original.

| If the adopted file is the original | Verdict |
|---|---|
| The wait fails | Two users of one folder could never wait, though the mirror has room |
| The mirror always stores it | A server that adopts what a workstation shares over NFS would copy the share into its home, though another mirror has it |
| The mirror stores it if no other has a copy | Taken. It leaves as much room as [an unasked copy](../unasked-copies.md), and otherwise the wait exits 6 and says why |

Only the last was built. Every wait costs one more question to one mirror. A whole `share --wait` whose only mirror has adopted that folder now has it copy the share, or fails. NFS was not run.

A mark is made of a file's size and times. So a true copy that was written in the same tick of the clock as its original is taken for it, and is stored needlessly. `a_mirror_carries_on_without_either_copy_of_its_own_records` wrote such a pair and failed. Its copy now has another time. Inode numbers would tell them apart, but not every mount passes those on.

## Test

`tests/cli/mirror_upkeep/adopted_sources.rs`. Two of its tests are the ordinary work beside the rule: an adopted true copy, and a second mirror.
