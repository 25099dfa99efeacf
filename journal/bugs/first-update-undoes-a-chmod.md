# The first update of a copy by release 0.6 undoes a `chmod -x`

Area: get. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

Release 0.6 fetched a script, and the user ran `chmod -x`. The next `get` makes it executable again, and says nothing.

## Cause

That release recorded no modes.

## Fix

The user's `chmod -x` and the owner's later `chmod +x` leave the same file, record and version. Two rules were built and taken back.

| Rule | Result |
|---|---|
| Keep the copy's bit | It [kept a bit that the owner had dropped](upgraded-copy-stays-executable.md) |
| Let such a record lose the bit, but never gain it | The script passed. A script that the owner had since made executable stayed at 644, at that update and the next |

We were wrong that nothing had recorded the bit: the home's cached listing has it. Before anything is listed again, `get` makes the missing marks from the listings that have the file's path and bytes, if they agree.

A listing that was cached after the file last changed does not count. An `ls` may have fetched it, with the owner's later change, which would then pass for the user's.

With no such listing the share's bit wins, and `get` names each file whose bit it changes.

## Test

`a_users_chmod_outlasts_the_first_update_of_such_a_copy_or_is_named` in `tests/cli/copies/updates.rs`.

## Cost

The search is made once for each such record, which then gets a new mark. Any other plain `get` into an existing folder lists the home's records, and mostly reads one row.
