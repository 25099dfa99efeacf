# An export beside a running mirror took a new version for a sign of a backup

Area: mirrors. State: fixed.

## Found by

The fault audit, in one of the first five runs that judged the exit codes of its exports.

## How it showed

`mirror export` exited with 2, and said that the store and the home had different newest versions. The mirror was catching up after a kill, and its home was no backup.

## Cause

The export read the home's versions, and then the store's. A version that arrived in between put the store ahead. This comes from reading the code.

## Fix

It reads the store first, which the mirror writes last.

## Test

`exports_work` in `scripts/fault-audit`. No test forces the race.
