# A loan to two devices revoked only one

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

`delegate(cap, "agent-2,agent-3")` ended with no error, and the second device went on reading under an id that was never shown.

## Cause

The command splits names at commas, and the package kept the first id.

## Fix

The package revokes whatever the command issued, and raises `ValueError` before the block unless that was one capability. It does not parse the names itself. Ctrl-C while the command runs was the same mistake: the command now runs to its end in its own session, and what it issued is revoked.

## Test

`python/tests/test_processes.py`, `test_a_loan_to_two_devices_leaves_neither_a_capability` and `test_an_interrupt_before_the_id_is_known_still_revokes`.
