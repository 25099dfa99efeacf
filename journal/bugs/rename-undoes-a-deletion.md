# A rename brings back a file that a colleague has deleted

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

One artist deletes a plate, and another renames it. Both `submit`s exit with 0, and the plate is back under its new name. The manual promises a conflict. Two renames of one file leave both names.

## Cause

The deletion of a name that is gone passes as a repeat. The receiver cannot link the old file, so the writer sends the bytes.

## Fix

A deletion needs its file to be there, unless the delivery writes nothing. That covers a rename with an edit too. See [exact bases](../exact-bases.md).

## Test

`editing::bases::a_rename_needs_its_source_even_if_it_is_edited_and_the_same_change_twice_is_no_conflict`.
