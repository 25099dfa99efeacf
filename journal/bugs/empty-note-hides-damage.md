# An emptied note of damage hid the damage

Area: mirrors. State: fixed.

## Found by

An independent tester of the code, by review.

## How it showed

A power cut emptied the unsynced note of a withdrawn file. The mirror stayed `complete` and unrepaired, and with the publisher off the read failed.

## Cause

A note that could not be read was about no file, so the repair hashed nothing and cleared it. A new note for the same file was taken to exist already.

## Fix

Such a note makes every file of the share suspect, and is overwritten by the next.

## Test

`a_note_of_damage_that_cannot_be_read_makes_every_file_suspect` in `tests/cli/mirror_upkeep/own_stores.rs`.

## Cost

The mirror hashes the share once after such a power cut.
