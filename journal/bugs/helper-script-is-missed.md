# Helper script is missed

Area: mount. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

`run --helper` misses a script that starts with `#!/usr/bin/env python3`, and the job fails with its output kept. Name the program that the error names.

## Cause

`stragglers.rs` goes by the program's name. This comes from reading the code.

## Fix

A process also counts as the script that is its first argument, if that script's `#!` line names the process's program. So `tail SCRIPT` is no helper.

## Test

`tests/cli/writes/mod.rs`, `a_helper_may_be_a_script_and_may_be_killed_unless_it_writes`.
