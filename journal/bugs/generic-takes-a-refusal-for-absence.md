# Generic takes a refusal for absence

Area: python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

With the count used up, `isfile` and `isdir` of fsspec's `generic` are false, and its `walk` finds nothing.

## Cause

`generic` catches the errors, and `_layers.py` adapts only its `_open`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/generic-takes-a-refusal-for-absence.py` shows it.
