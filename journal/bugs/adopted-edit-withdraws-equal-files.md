# An edit of one adopted file withdrew the files equal to it

Area: mirrors. State: fixed.

## Found by

[A trial of the store by hash](../trying-the-store.md). Release 0.5 did not have this bug.

## How it showed

An adopted folder had six equal frames. After one was edited, `cat` of another exited with 6 until the mirror's next repair, which comes at most once a minute.

## Cause

The inventory names one copy for each hash, and a read tried only that.

## Fix

A read also tries the file's own path in that folder. Its bytes are verified, as always.

## Test

`an_edit_of_one_adopted_file_leaves_an_equal_one_served` in `tests/cli/mirror_upkeep/carrying_on.rs`.
