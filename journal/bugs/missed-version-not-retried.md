# A missed version was not tried again

Area: mirrors. State: fixed.

## Found by

An independent tester.

## How it showed

A mirror returned after it missed a version that a job read. The only peer that had that version was off, and came back later. The mirror never copied it. Nor did it repair an earlier version whose source was off, until the next `mirror verify`.

## Cause

It tried each version once and revoked its capability. Once it had the newest, the ledger let it copy nothing older.

## Fix

If the failure may pass, the mirror reports the version as missed while it still has the capability. The ledger then treats that as a damaged one: it counts as no copy, and may be repaired. A repair that has failed in such a way is tried again, after a second and then twice as late each time, up to an hour, and at each start. A try reads nothing from the disk until it has fetched something, and makes way for a new version.

## Tried and dropped

Keeping the capability would keep the version from `prune` for good if the source never came back. Leaving damaged versions out of what a dismissal names was tried too, and undone: a tester showed that it hid the loss of a version that lacked one file.

## Cost and limits

Each try adds a grant and its revocation to the audit trail, for up to eight versions. That goes on until the source is back or dismissed, or the version is pruned. After a long outage the copy can come an hour late, unless `mirror verify` asks for it. A `prune` during a try keeps that version until the next. Each start asks one more question for each share.

## Test

`a_missed_version_is_copied_when_its_only_source_is_back`, `a_repair_is_tried_again_when_its_only_source_is_back` and `a_mirror_that_waits_for_a_source_keeps_no_version_from_prune` in `tests/cli/mirror_upkeep/earlier_versions.rs`. `a_missed_version_stays_open_only_to_a_mirror_that_was_copying_it` in `crates/ledger/tests/ledger/copies.rs`.
