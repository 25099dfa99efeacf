# An owner two levels down outlasts a removal

Area: access. State: fixed.

## Found by

An independent tester of sharing.

## How it showed

A contractor added its second device as an owner, and that added a third. After `remove` of the contractor, the third granted itself the share and read it.

## Cause

A removal went one level down, by design.

## Fix

[A role stands only while a chain of remaining givers backs it](../chains-of-roles.md).

## Test

`remove_says_which_roles_ended_and_tells_the_truth_when_repeated` in `tests/cli`, and the ledger's `endings/chains.rs` and `endings/random_roles.rs`.
