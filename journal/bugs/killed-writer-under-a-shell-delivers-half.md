# `run` delivered half a file if its killed writer was under a shell

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job left `(encoder && echo done) &` behind, and the encoder was killed amid its file. `run` exited 0, and the half replaced the confirmed movie.

## Cause

Only direct orphans that died of a signal counted, and the shell exited 137.

## Fix

A leftover that was seen to write, itself or through a descendant, must exit 0. One that never wrote may exit as it likes. A shell that hides its child's failure, as in `(encoder; true) &`, still passes, as it would in the foreground.

## Test

`tests/cli/writes/mod.rs`, `a_leftover_that_fails_or_is_killed_fails_the_job_only_if_it_has_written`.
