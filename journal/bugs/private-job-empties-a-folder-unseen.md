# A private job that deletes a folder and makes it again succeeds, and the old files stay

Area: writes. State: fixed.

## Found by

An independent tester of [private views](../a-private-view.md).

## How it showed

A job ran `rm -r out && mkdir out`, and rendered one frame. It exited with 0, and the share had the old frame beside the new. The manual says that a job that deletes an input fails, as it does after `rm out/old`.

## Cause

The overlay marks such a folder with an attribute, and leaves no device file for the delivery to refuse.

## Fix

`run` [sorts out the upper folder](../a-private-view.md#what-is-output) before it delivers. An input that such a folder hides fails the job by name.

## Test

`a_private_job_delivers_despite_locks_and_caches_but_never_drops_a_result_or_a_deletion` in `tests/cli/run_output.rs`.
