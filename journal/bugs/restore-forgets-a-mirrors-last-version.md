# After a restore, a mirror's last whole version cannot be granted

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror is off during a new version, a `prune` and the backup, and the publisher is lost with the grantors. After its removal, `grant --version` of the version that the mirror kept exits 3. `mirror list` calls that older version "later work".

## Cause

`restored_as` did not copy `last_versions`.

## Fix

It does, so backups hold them too. A prune under release 0.6 noted no such version.

## Test

`a_pruned_version_counts_again_only_if_the_publisher_is_lost_while_a_mirror_must_keep_it` in `crates/ledger/tests/ledger/held.rs`.
