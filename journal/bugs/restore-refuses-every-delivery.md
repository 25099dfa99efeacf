# Restore refuses every delivery

Area: writes. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner of the backup has left. After every step of docs/backups.md, each `put` of a new name exits 2, and is told to use another name. Only `--allow-exposure` ends that, which neither that page nor `share` names.

## Cause

`Ledger::restore` keeps a mark for a device that can never share. Removing it leaves the mark. This comes from reading the code.

## Fix

The marks of devices that own the share no longer do not hold up deliveries. They still hold the files in an owner's folder, which that device may have excluded. Dropping such a mark would have exposed those. The price: a writer can deliver a name that only the leaver's lost pattern covered.

## Test

`deliveries_do_not_wait_for_an_owner_that_has_left` in `tests/cli/restore/sharing_again.rs`.
