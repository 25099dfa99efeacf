# After an upgrade, `get --path` makes the rest of a copy keep a dropped executable bit

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

An earlier release fetched a copy, and the owner then runs `chmod -x`. The copy's first update after the upgrade has `--path` for another folder. Later updates take the old bit for the user's, and leave it with a note.

docs/get.md: files keep their executable bits. It shows on copies of 0.5 and 0.6. In release 0.6 too: no.

## Cause

[The fix](upgraded-copy-stays-executable.md) adds `Mark::HAS_MODES` for the whole copy, though a `get --path` has noted only its own paths.

## Fix

A record of an earlier release never gets the note for the whole copy. It gets a mark for each plain file as that is updated, so it grows to twice its size.

## Test

`a_copy_whose_record_has_no_modes_follows_the_share` in `tests/cli/copies/updates.rs`, which now begins with a `--path`.
