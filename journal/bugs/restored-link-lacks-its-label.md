# After a restore, a link's `granted` row lacked its label

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`audit` in the restored group showed the label on the link's other rows only.

## Cause

That row took its label from the live link, and a backup has no links.

## Fix

A backup or a restore stores the label with the row. An earlier backup has already lost it.

## Test

`a_delivery_is_recorded_once_by_its_portal_alone_and_outlasts_a_restore` in `crates/ledger/tests/ledger/portals.rs`.
