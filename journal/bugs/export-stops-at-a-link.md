# An export onto exFAT stops at the first link

Area: mirrors. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

`mirror export` onto a disk with no symbolic links writes no file at all, if the share has one link. An operator exports a mirror's copy onto an exFAT drive. The share has `latest`, a link to a folder. The export makes links before files, and stops at the first with "Function not implemented". It has no option to leave links out. `get` writes all the files there, and names the link.

## Cause

From reading release 0.8. `make_all_but_files` in `crates/mirror/src/laying_out.rs` comes first, and its error ends the export.

## Fix

None has been tried yet. The rule that a fix must keep:

> An export treats names and links as `get` does, by the same code.

## Test

`scripts/known-bugs/exports/export-stops-at-a-link.py` is expected to fail.
