# After a second owner's `share`, no artist can change those files

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A second owner shares a change of a plate. An artist fetches it, edits it, and submits. That exits with 2 until someone updates the receiver's folder by hand.

## Cause

Only a delivery changes the receiver's folder, and a delivery needs that folder to have the file that it replaces.

## Fix

A change with an exact base goes by the share's file, where the folder's own is just as its record has it. See [the design](../folders-in-a-delivery.md).

## Test

`editing::owners::what_a_second_owner_has_shared_can_be_submitted_over_but_not_the_receivers_unshared_work`.
