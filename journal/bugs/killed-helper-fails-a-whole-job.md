# Killed helper fails a whole job

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

A `--helper` that writes nothing is ended by a signal, while a leftover encoder finishes its file. `run` exits 1.

## Cause

`stragglers.rs`, `reap` counts helpers among the `killed`. This comes from reading the code.

## Fix

Each look notes the helpers that have none of the unfinished files open or mapped. The death of such a helper fails no job. To excuse every helper would deliver half a file of one that does write.

## Test

`tests/cli/writes/mod.rs`, `a_helper_may_be_a_script_and_may_be_killed_unless_it_writes`.
