# `run --at .` gave its command an empty folder

Area: mount. State: fixed.

## Found by

[A test of `run`](../testing-readers.md#run). It was never released.

## How it showed

`countdown run CAP --at . -- ls` printed nothing and exited with 0. A job that loops over its input would have done no work, and succeeded.

## Cause

A process keeps its working folder when something is mounted on it, and the command inherited that folder.

## Fix

If the working folder is the mount point, the command enters it by its path.

## Test

`run::a_job_that_is_mounted_on_its_working_folder_starts_in_the_mount`.
