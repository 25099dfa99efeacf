# Restore refuses every delivery

Area: writes. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner of the backup has left. After every step of docs/backups.md, each `put` of a new name exits 2, and is told to use another name. Only `--allow-exposure` ends that, which neither that page nor `share` names.

## Cause

`Ledger::restore` keeps a mark for a device that can never share. Removing it leaves the mark. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/restore-refuses-every-delivery.py` shows it.
