# Ls calls present frames missing

Area: command. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A stray `plate.1.exr` lies beside frames 0990-1010. `ls --fold` ends the shot at 999, and prints "missing 2-999" for the rest.

## Cause

`src/sequences.rs`, `fold` gives every number with no leading zero to the narrowest width. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/ls-calls-present-frames-missing.py` shows it.
