# Emptied whole folder deletes frames

Area: publishing. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

A scratch folder that was once shared whole is emptied and used again. The last task's frames leave the share, with exit 0.

## Cause

`is_emptied` guesses. This comes from reading the code.

## Fix

None yet. [The rule for emptied folders](../emptied-by-facts.md) says why it leaves this case.

## Test

`scripts/known-bugs/assorted/emptied-whole-folder-deletes-frames.py` shows it.
