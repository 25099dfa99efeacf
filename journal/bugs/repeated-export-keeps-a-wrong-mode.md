# A repeated export keeps a wrong mode

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

An export is repeated after a version that made a script executable. It exits with 0, and leaves the old mode. Sharing that folder to take over is then refused.

## Cause

From reading release 0.8. `Writer::write_file` (`crates/mirror/src/export.rs`) compares only the bytes of a file that is in place.

## Fix

None has been tried yet. The rule that a fix must keep:

> An export that exits with 0 is a true copy of its version.

## Test

`scripts/known-bugs/exports/repeated-export-keeps-a-wrong-mode.py` is expected to fail.
