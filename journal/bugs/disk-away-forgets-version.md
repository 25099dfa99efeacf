# A start without its disk cost a mirror a version

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The mirror ran once without the disk of its store, and the next version was published meanwhile. With the disk back, `grant --version 1` exited 3.

## Cause

The ledger only marked an earlier version as damaged, but forgot the newest.

## Fix

It marks that too. The mirror's next check finds it whole. Logs of earlier formats replay as they did.

## Test

`a_version_outlasts_a_start_without_the_disk_during_which_it_is_replaced` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
