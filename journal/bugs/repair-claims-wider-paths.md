# A repair counted for paths that the mirror never had

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

A mirror of one folder lost a file and was widened while it was off. It repaired that folder in version 1, and was then counted for all of version 1. `grant` succeeded, and a read exited 7.

## Cause

The ledger takes "whole" for a copy of all the appointed paths if the mirror has a capability for them. The mirror had already taken one, to copy that version later.

## Fix

It revokes its capabilities for the repaired versions before it reports them, and takes new ones to copy the rest.

## Test

`a_repair_does_not_count_for_paths_that_the_mirror_was_given_later` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
