# An export of an old version says nothing

Area: mirrors. State: open.

## Found by

An independent tester who worked a studio's week from the manual, on release 0.8.

## How it shows

The mirror is off while an artist submits, and the server is then lost. The mirror starts again, and `mirror list` there says that it is a version behind. `mirror export` writes the earlier version, exits with 0, and says neither which version it wrote nor that a later one exists. docs/mirrors.md says that it writes the newest version, and names a file that is lost.

## Cause

From reading release 0.8. `Export::run` in `src/commands/mirror/export.rs` looks only at the store, and prints no version.

## Fix

None has been tried yet. The rule that a fix must keep:

> An export says which version it wrote, and fails if it knows of a later one.

## Test

`scripts/known-bugs/exports/export-of-an-old-version-says-nothing.py` is expected to fail.
