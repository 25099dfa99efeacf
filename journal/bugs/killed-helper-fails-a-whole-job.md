# Killed helper fails a whole job

Area: writes. State: open.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

A `--helper` that writes nothing is ended by a signal, while a leftover encoder finishes its file. `run` exits 1.

## Cause

`stragglers.rs`, `reap` counts helpers among the `killed`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/killed-helper-fails-a-whole-job.py` shows it.
