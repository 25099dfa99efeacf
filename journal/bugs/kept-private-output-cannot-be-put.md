# The kept output of a failed private job cannot be put

Area: mount. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

A private job imports a Python module from its input, renders a frame, and fails. `run` keeps the output, and names it. `put` of that folder is denied, as it still has the `__pycache__` that a clean run drops.

## Cause

From reading release 0.8. `run_on_mount` in `src/commands/run.rs` calls `Layers::keep_results` only after a success.

## Fix

None has been tried yet. The rule that a fix must keep:

> `--private` keeps every promise of a plain `run`.

## Test

`scripts/known-bugs/jobs/kept-private-output-cannot-be-put.py` is expected to fail.
