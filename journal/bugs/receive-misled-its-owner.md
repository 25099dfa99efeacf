# `receive` ended paths in silence, and gave advice that did not work

Area: writes. State: fixed.

## Found by

An independent tester who ran a studio with several Unix users.

## How it showed

A second `receive --path` ended the first without a word. For a folder that had moved, or whose top could not be written, it said only "share it first".

## Cause

The messages did not cover those cases.

## Fix

It names the paths that it replaces. The refusal names the right to write, and `--folder`. It does not pick another folder by itself, as the first may only be unmounted.

## Test

`writes::receive_names_the_paths_that_it_ends_and_the_way_to_a_folder_that_has_moved` in `tests/cli`.
