# Renamed withdrawn file still returns

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing. Release 0.6 has it too.

## How it showed

A folder that is behind renames a withdrawn file's directory. The file is published if its mode changed too. Seen once each: also after an `unshare`, and with `--path OLD` and then `--path NEW`.

## Cause

`add_renames` compares states with their modes, passes over lapsed rows, and needs the old row. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/renamed-withdrawn-file-still-returns.py` shows it.
