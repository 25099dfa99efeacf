# `mirror export --earlier-takes` writes an older take than it has

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

`mirror export --earlier-takes` writes an older take than the last one that the mirror has. Take 1 is tagged, and take 2 is published. A mirror is appointed, and copies take 2 and then the tagged take 1. Take 3 comes, and its file is lost. The export should write take 2, but writes take 1, and exits with 0. It goes by the order in which the mirror stored the versions.

## Cause

From reading release 0.8. `take_earlier` in `crates/mirror/src/export.rs` goes in the order of `Library::versions`, which is by the time of storing.

## Fix

None has been tried yet. The rule that a fix must keep:

> An export goes by the order of the share's versions.

## Test

`scripts/known-bugs/exports/export-writes-an-older-take.py` is expected to fail.
