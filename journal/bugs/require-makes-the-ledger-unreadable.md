# `grantor require` leaves a ledger that no grantor can load

Area: grantors. State: fixed.

## Found by

An independent tester of the core, on release 0.8. Its random histories of every command hit it in about one seed of five.

## How it shows

A peer of release 0.7 was off, and held units, when the administrator ran `grantor require`. Nothing showed until the next snapshot and restart. Each grantor then called its own snapshot damaged, and `grantor restore` refused their folders.

## Cause

`require_release` supersedes a device's latest run. The check of a loaded snapshot held that a run is superseded exactly if a later one exists or its device is removed.

The ledger's tests check that after every step, but no history had `RequireRelease`, and the group's own test of it left the run with no units, so the ledger forgot the run at once. The simulation and the models know no releases at all. Nothing made a new command join any of them.

## Fix

The state is sound: the run may settle its lines, and gets nothing more. So the check gives way once a release is required. Changing the command would not have opened the ledgers that 0.8 has stored, and would have changed how its log replays.

[The wider rule](../what-a-log-reaches-must-load.md) keeps the next such slip from ending a group.

## Test

`tests/formats` opens and restores `stored/9-required`, which release 0.8 wrote and cannot open. The ledger's `every_command` fails on that release with "a run is superseded wrongly".
