# Partial mirror cannot be added again

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

After a `remove` with no heir, `mirror add --path` of the mirror with the last copy exits 6. The receipt had advised that command.

## Cause

`scope::check` needs a peer that is already appointed. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/partial-mirror-cannot-be-added-again.py` shows it.
