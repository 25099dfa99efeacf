# An export joins two folders that differ in case

Area: mirrors. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A share has the folders `Tex` and `tex`. `mirror export` onto exFAT joins them, and exits with 0 and no word. `get` refuses such twins.

## Cause

It was not traced.

## Fix

None has been tried yet. The rule that a fix must keep:

> An export treats names and links as `get` does, by the same code.

## Test

`scripts/known-bugs/exports/export-joins-two-folders.py` is expected to fail.
