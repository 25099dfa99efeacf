# A job could not trim its own shot

Area: publishing. State: fixed.

## Found by

An independent tester, at 80544e2a.

## How it showed

A job deleted a frame in its own folder and shared it again. That was refused once 16 other jobs had published.

## Cause

The home remembered the bases of only 16 jobs' folders.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. The home remembers no folder that can be written.

## Test

`job_folders::a_job_may_trim_its_shot_however_many_others_have_published` in `tests/cli`.
