# The first update of a copy by release 0.6 undoes a `chmod -x`

Area: get. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

Release 0.6 fetched a script, and the user ran `chmod -x`. The next `get` makes it executable again, and says nothing.

## Cause

That release recorded no modes.

## Fix

None. The user's `chmod -x` and the owner's later `chmod +x` leave the same file, record and version.

| Built and taken back | Result |
|---|---|
| Keep the copy's bit | It [kept a bit that the owner had dropped](upgraded-copy-stays-executable.md) |
| Let such a record lose the bit, but never gain it | The script passed. A script that the owner had since made executable stayed at 644, at that update and the next |

So the share wins once, as it always did in 0.6.

## Test

`scripts/known-bugs/assorted/first-update-undoes-a-chmod.py` is expected to fail.
