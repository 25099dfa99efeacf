# Helper script is missed

Area: mount. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

`run --helper` misses a script that starts with `#!/usr/bin/env python3`, and the job fails with its output kept. Name the program that the error names.

## Cause

`stragglers.rs` goes by the program's name. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/helper-script-is-missed.py` shows it.
