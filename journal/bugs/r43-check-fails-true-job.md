# `unmount --check` failed a job that fitted a version in between

Area: mount. State: fixed.

## Found by

It was a known issue. An independent tester of the known issues wrote the script.

## How it showed

A job read in versions 1, 2 and 3, all as in version 2. The check exited 7.

## Cause

It tried only the first and the last version, to keep no other's listings in memory.

## Fix

It keeps a handle with empty caches for the first and the last 63 versions that were read, and tries each. The name that failed last is tried first, so a version mostly costs one listing. The message now claims only what was tried.

## Test

`mount::names::the_check_passes_a_job_that_fits_a_version_between_its_first_and_last` in `tests/cli`.
