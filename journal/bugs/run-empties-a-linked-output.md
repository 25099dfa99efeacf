# `run` emptied the folder that its output was linked to

Area: mount. State: fixed.

## Found by

An independent tester of the fixes to deliveries. No release had it.

## How it showed

A job replaced its output folder by a link to a project. `run` delivered it, and deleted the project's files.

## Cause

The new removal, written to stop at mounts, looked at what a name is only below the top. The library's had looked at the top too.

## Fix

Every level makes the same checks.

## Test

`a_folder_that_the_output_was_linked_to_keeps_its_files` in `tests/cli/run_output.rs`.
