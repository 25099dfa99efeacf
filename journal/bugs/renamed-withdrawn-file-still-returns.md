# Renamed withdrawn file still returns

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing. Release 0.6 has it too.

## How it showed

A folder that is behind renames a withdrawn file's directory. The file is published if its mode changed too. Seen once each: also after an `unshare`, and with `--path OLD` and then `--path NEW`.

## Cause

`add_renames` compares states with their modes, passes over lapsed rows, and needs the old row. This comes from reading the code.

## Fix

Both modes are compared. If the old name lapsed with an `unshare`, the group is asked for the trace of that name. A run with `--path` keeps the old name's row, as a `Former` one.

## Test

`a_new_name_does_not_bring_it_back_with_a_new_mode_after_an_unshare_or_in_two_steps` in `tests/cli/withdrawn_files.rs`.
