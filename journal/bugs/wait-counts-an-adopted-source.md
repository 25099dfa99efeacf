# `--wait` counts the publisher's own files if a mirror has adopted that folder

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

Two users publish one folder, and the one that has become a mirror adopts it. The other's `share --path --wait` exits 0 with no copy made. Once he deletes his frames, nobody can read them.

docs/publishing.md allows the shared folder, and says to use `--wait` before deleting files (M3). docs/mirrors.md tells an owner that becomes a mirror to adopt its own folder. Neither command warns. In release 0.6 too: yes.

## Cause

[wait-counts-the-sources-own-folder](wait-counts-the-sources-own-folder.md) undid only the automatic adoption. A mirror still confirms any file in an adopted folder, and the wait does not ask whether that is the very file that was shared, as the check of `unshare` does.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/wait-counts-an-adopted-source.py` is expected to fail.
