# A following grant of frames covers a folder that later takes a frame's name

Area: access. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

An owner grants `plate.####.exr` with `--follow`, and later publishes `plate.0002.exr/secret`. The holder reads it.

## Cause

A scope compares names alone. `grant` [cuts out the folders](frame-grant-reads-a-folder.md) that it sees, and cannot see a later one.

## Fix

None fits the present format. Peers could refuse folders among files, but a holder can delegate that name to itself as a plain path, and the ledger sees no names. Having `share` refuse such a folder would let any holder's grant stop an owner's work. Neither was built.

## Test

`scripts/known-bugs/clients/following-frames-cover-a-later-folder.py` is expected to fail.
