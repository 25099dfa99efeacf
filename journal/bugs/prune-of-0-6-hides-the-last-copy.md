# A mirror's last copy cannot be granted after a prune by release 0.6

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror is off while release 0.6 publishes and prunes, and the publisher is lost after the upgrade, before that mirror returns. The mirror keeps the last copy, but `grant --version` of it exits with 3, also after the publisher's removal.

docs/pruning.md says: "If the publisher is lost, remove that device, and the kept version can be granted again." The receipt of `remove` names no version either. In release 0.6 too: yes.

## Cause

`note_last_versions` notes nothing for a prune of format 7, and the mirror's later report does not bring the version back. 3 of 3.

## Fix

None is possible from what release 0.6 stored. To count a version again, the ledger needs its root, its number of files and its size. A prune of format 7 drops the version from the mirror's copies and from the share's history. The audit row of a publication has none of the three, and a mirror's report has only the version's number. Only the root may remain, in a mirror's old capability.

Two histories of format 7 were played on the ledger, which differed only in the files and the size of version 1. A mirror held that version. After the upgrade their snapshots differed. With `prune --keep 1` before it, they were equal byte for byte.

So the mirror would have to report the version itself. That needs a new command on the wire, and trust in a mirror's word on what was published. It was not built. The files stay in `HOME/mirrors/SHARE/newest` on the mirror.

## Test

`scripts/known-bugs/operator/prune-of-0-6-hides-the-last-copy.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
