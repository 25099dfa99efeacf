# First scratch deletes confirmed frames

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing. Those fixes brought it.

## How it showed

A scratch folder began the share with a plain `share`. It is emptied and refilled, and `share --path --wait` deletes the first task's mirrored frames. It names them and exits 0.

## Cause

`review_losses`: `!is_a_jobs && self.is_in_step` is never emptied. This comes from reading the code.

## Fix

None yet. [The rule for emptied folders](../emptied-by-facts.md) asks for this deletion, for a sole owner's new take. That choice has to be made again.

## Test

`scripts/known-bugs/publishing/first-scratch-deletes-confirmed-frames.py` shows it.
