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

None yet.

## Test

`scripts/known-bugs/operator/prune-of-0-6-hides-the-last-copy.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
