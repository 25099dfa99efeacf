# After an upgrade, `get --path` makes the rest of a copy keep a dropped executable bit

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

An earlier release fetched a copy, and the owner then runs `chmod -x`. The copy's first update after the upgrade has `--path` for another folder. Later updates take the old bit for the user's, and leave it with a note.

docs/get.md: files keep their executable bits. It shows on copies of 0.5 and 0.6. In release 0.6 too: no.

## Cause

[The fix](upgraded-copy-stays-executable.md) adds `Mark::HAS_MODES` for the whole copy, though a `get --path` has noted only its own paths.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/partial-update-keeps-an-old-bit.py` is expected to fail.
