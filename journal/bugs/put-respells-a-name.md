# `put` respells a name that has a combining accent

Area: writes. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job delivers a scene and its texture, whose name is in Unicode form NFD, as from macOS. `put` exits with 0, but stores the name in NFC. In the owner's folder and in every download, the scene no longer finds its texture.

docs/shares.md: names with accents keep their spelling (S2), as they do through `share`. docs/writes.md names no exception. In release 0.6 too: yes.

## Cause

`within` in `crates/client/src/put/plan.rs` parses each name as a `SharePath`, which is NFC. The receiver never learns the spelling, and keeps one only for a name that it already has.

## Fix

The messages of [the commit](../whole-deliveries.md) carry each name as its writer spells it. A name that the receiver's folder has already keeps the folder's spelling.

Refusing such names was the only way within the old protocol, and would have stopped deliveries from macOS.

## Test

`each_name_keeps_its_writers_spelling_unless_the_folder_has_it_in_another` in `tests/cli/writes/commits.rs`.
