# `put` respells a name that has a combining accent

Area: writes. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job delivers a scene and its texture, whose name is in Unicode form NFD, as from macOS. `put` exits with 0, but stores the name in NFC. In the owner's folder and in every download, the scene no longer finds its texture.

docs/shares.md: names with accents keep their spelling (S2), as they do through `share`. docs/writes.md names no exception. In release 0.6 too: yes.

## Cause

`within` in `crates/client/src/put/plan.rs` parses each name as a `SharePath`, which is NFC. The receiver never learns the spelling, and keeps one only for a name that it already has.

## Fix

None within this protocol, by reading. `ToReceiver::File` and `Folder` have only the path, and `require_writable` refuses one that is not in NFC at the receiver too. A fix must add the spelling to both messages.

`put` could refuse such names instead, but that would stop deliveries from macOS that work today.

## Test

`scripts/known-bugs/clients/put-respells-a-name.py`, which is expected to fail.
