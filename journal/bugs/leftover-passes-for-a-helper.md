# A leftover process could pass for a helper script

Area: mount. State: fixed.

## Found by

CI, once, on an overloaded machine. Release 0.7 has the same code.

## How it showed

A job left `tail --follow=name licences` running, and `licences` was a helper's shell script. `run` delivered and exited with 0, where it should have waited and failed.

## Cause

This was found by reading. `run` read the process's name, and a moment later its arguments. In between, the shell's child became `tail`. So it seemed to be `sh`, running `licences`.

## Fix

The program is taken from the same read as its arguments.

## Test

`a_shell_that_has_just_become_another_program_is_not_the_script_that_it_names` in `src/stragglers/mod.rs`.
