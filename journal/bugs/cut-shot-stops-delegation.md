# A shot that is cut stops `delegate --passes`

Area: access. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A following grant covers several shots, and the owner deletes or renames one. The holder's `delegate --passes` with no `--path` then exits with 3, though `get` still works. Give `--reads`, or name the remaining shots.

docs/capabilities.md: a holder can pass on its capability, and `--passes` counts the present version (C6, C7). `delegate --reads N --dry-run` fails in the same way, though the real command succeeds. So does a granted range whose frames have all gone. In release 0.6 too: yes.

## Cause

With no `--path`, `Delegate::run` in `src/commands/issue.rs` measures the parent's own paths as if the user had typed them, so one that is absent counts as a typo. `get` lists from the top instead.

## Fix

None yet. Measure from the top when no path is named, as `get` does.

## Test

`scripts/known-bugs/clients/cut-shot-stops-delegation.py`, which is expected to fail.
