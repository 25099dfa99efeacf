# `get . --watch` stayed with its old folder

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

The folder was deleted and made again, and the watch never wrote to the new one.

## Cause

`.` is the working folder itself, whatever has its name.

## Fix

A watch makes its destination absolute when it starts.

## Test

`copies::trouble::a_watch_of_its_working_folder_goes_on_in_one_that_takes_its_place` in `tests/cli`.
