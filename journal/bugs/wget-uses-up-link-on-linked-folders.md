# Wget uses up link on linked folders

Area: people. State: open.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

Six folders have symbolic links to each other. The guide's wget uses up a link of three passes, exits 8, and never gets an ordinary movie beside them.

## Cause

`Folder::new` stops only at a loop, so wget walks all 1,956 routes. `--passes` counts none of them. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/wget-uses-up-link-on-linked-folders.py` shows it.
