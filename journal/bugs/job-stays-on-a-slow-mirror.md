# A job stayed on a slow mirror beside six idle ones

Area: reading. State: fixed.

It cost time, and reads were refused.

## Found by

The [trials of homes](../trials-of-homes.md).

## How it showed

A job needed 35 MB/s from mirrors of 26 each. It kept to one, and stalled for 11 s.

## Cause

The score could not see the reader's own backlog, and a read that was queued on a connection could not move.

## Fix

[One scheduler](../one-scheduler.md). The longest stall was then 99 ms.

## Test

`a_job_that_needs_two_mirrors_gets_them_even_with_one_home` in `crates/scheduler/tests/stories.rs`. `scenarios/speed/slow-mirrors.toml` plays it on real processes.
