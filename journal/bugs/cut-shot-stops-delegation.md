# A shot that is cut stops `delegate --passes`

Area: access. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A following grant covers several shots, and the owner deletes or renames one. The holder's `delegate --passes` with no `--path` then exits with 3, though `get` still works. Give `--reads`, or name the remaining shots.

docs/capabilities.md: a holder can pass on its capability, and `--passes` counts the present version (C6, C7). `delegate --reads N --dry-run` fails in the same way, though the real command succeeds. So does a granted range whose frames have all gone. In release 0.6 too: yes.

## Cause

With no `--path`, `Delegate::run` in `src/commands/issue.rs` measures the parent's own paths as if the user had typed them, so one that is absent counts as a typo. `get` lists from the top instead.

## Fix

If no path was typed and one of the parent's is absent, the command measures from the top, as `get` does. Every other delegation is counted as before.

## Test

`a_delegation_in_passes_pays_for_what_is_left_of_its_parents_paths` in `tests/cli/frames.rs`.
