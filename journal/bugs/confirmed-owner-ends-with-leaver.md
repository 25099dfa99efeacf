# An owner ends with whoever added it first

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A contractor added an owner, and the studio then added it too. `remove` of the contractor ended that role and its following grants, and said so.

## Cause

Adding a device that is an owner already does not make one its giver.

## Fix

Each owner that adds it is a giver. Two devices that a leaver added cannot keep each other, as [a role needs a chain to a root](../chains-of-roles.md).

## Test

`an_owner_that_the_studio_added_too_outlasts_the_contractor_that_added_it_first` in `tests/cli`, and the ledger's `endings/chains.rs`.
