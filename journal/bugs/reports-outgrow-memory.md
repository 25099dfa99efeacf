# `tree` and `audit` outgrew memory

Area: access. State: fixed.

## Found by

An independent tester of the largest inputs.

## How it showed

A job of 4,096 paths had 2,000 children. `tree` and `audit` failed in 1 GB.

## Cause

Each row arrived with its own copy of the scope. `--json` then built every row's paths, and the whole text twice.

## Fix

The client keeps equal scopes once, and `tree`, `audit` and `caps` write JSON row by row. The script's two commands now take 30 and 33 MiB.

## Test

`reports_keep_a_large_scope_once_however_many_capabilities_have_it` in `tests/cli/operating.rs`.

## Cost

Each row still crosses the network with its scope.
