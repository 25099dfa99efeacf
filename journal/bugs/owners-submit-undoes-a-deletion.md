# An owner's `submit` brings back a file that its `share` had published

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A second owner adds a file to its copy, and shares it. An artist deletes the file. The owner's next `submit` brings it back, with exit 0.

## Cause

`share` keeps what it published in the folder's `.countdown`, and `submit` reads only the record of `get`. There the name is new.

## Fix

`submit` reads the folder's own record too. A file that only that record knows expects its own bytes in the share, so it passes if they are there, and is a conflict if someone has changed or deleted it. A path that the copy has itself fetched or submitted is judged as before, since `submit` does not tell the folder's record of its deletions.

## Test

`editing::owners::a_submit_brings_back_no_deleted_file_that_its_folder_had_shared`.
