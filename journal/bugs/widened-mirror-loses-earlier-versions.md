# Widened mirror loses earlier versions

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A mirror is narrowed and widened again. `verify` passes and `versions` counts it, but earlier versions cannot be granted whole.

## Cause

`fit_held` narrows the claims. Only a granted version is widened again. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/widened-mirror-loses-earlier-versions.py` shows it.
