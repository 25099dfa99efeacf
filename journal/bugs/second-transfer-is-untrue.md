# A second `remove --transfer-to` named a new heir and changed nothing

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

After `--transfer-to wrong-heir`, a repeat with `--transfer-to heir` exited 0 and said that `heir` answers for the grants. Removing `heir` left them live.

## Cause

The ledger ignored the heir of a repeat, and the command printed its note from its own arguments.

## Fix

The ledger refuses a repeat that names another heir than the one it has, or any after a removal with none. So the note is true whenever the command succeeds.

## Test

`a_repeated_removal_may_name_no_other_heir` in `crates/ledger/tests/ledger/endings/roles.rs`.

## Tried and dropped

Moving the grants to the new heir. The shares went to the first heir too, and may have changed hands since.
