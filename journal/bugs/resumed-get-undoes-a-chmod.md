# A resumed first download undoes the user's `chmod +x`

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A first `get` brings a script, and fails on another file. The user makes the script executable, and runs `get` again. That clears the bit, and says nothing.

docs/get.md: "Your `chmod` of the executable bit stays until the share changes that bit or the file's bytes." In release 0.6 too: yes.

## Cause

`Guard` adds `Mark::HAS_MODES` only when a download finishes. Until then a new record passes for one of 0.6, where [the share's bit wins](upgraded-copy-stays-executable.md).

## Fix

A record has the note about modes from its birth.

## Test

`a_chmod_between_a_failed_get_and_its_repeat_stays` in `tests/cli/copies/readers.rs`.
