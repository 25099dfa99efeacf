# `submit` undoes a colleague's `chmod`

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

One artist makes a script executable, and submits that. Another edits it in an older copy. His `submit` exits with 0, and the script is no longer executable.

## Cause

A change expects only the hash of the earlier file, and carries the executable bit of the writer's own.

## Fix

A change's base has the executable bit. See [exact bases](../exact-bases.md).

## Test

`editing::bases::a_colleagues_chmod_stops_an_edit_a_deletion_and_a_rename`.
