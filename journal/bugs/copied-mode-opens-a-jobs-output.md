# A copy into a job's output opens it to every user

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job gathers its frames with `cp -a stage/. "$COUNTDOWN_OUTPUT"` or `rsync -a stage/ "$COUNTDOWN_OUTPUT"`. The output folder takes the mode of `stage`, usually 0755. Every user of the node can then read the frames, also once a failed job's output is kept.

docs/run.md: only your user can enter that folder. It is what is left of [a bug that is called fixed](jobs-output-is-open-to-all-users.md). In release 0.6 too: yes.

## Cause

`src/commands/outbox.rs` gives the job a folder directly in `TMPDIR`, so that folder's own mode is the only guard. Both tools set the mode of their destination.

## Fix

The output folder lies inside a private one, which the job is not told of. So a job that changes to another user [can no longer be let in](job-of-another-user-cannot-write.md) by `chmod` or `chown` of its output folder alone.

## Test

`output_stays_private_whatever_mode_its_job_gives_the_folder` in `tests/cli/run_output.rs`.
