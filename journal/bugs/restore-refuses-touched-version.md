# After a restore, a touched file made its version seem lost

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

A restored share had two owners and no mirror. One file of the publisher's folder was touched. `grant --version 1` said that no peer held that version, though it could be read.

## Cause

It came with the [refusal of a pruned version](restore-grants-pruned-newest.md), which asked the question that a deletion asks. To that, a touched file is no copy.

## Fix

It asks whether the files could be served. The publisher reads those that were touched, so one that was overwritten at the same size is still refused.

## Cost and limits

That `grant` waits while the touched files within its paths are read.

## Test

`the_backups_newest_version_is_granted_only_if_its_publisher_still_has_it` in `tests/cli/restore/identity.rs`.
