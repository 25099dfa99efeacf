# A copy took a file with a decomposed name for absent

Area: get. State: fixed.

## Found by

An independent tester of editing.

## How it shows

With a name from a Mac, an unsent edit failed every `get`, a deleted file came back or never went, and a restored backup deleted a colleague's file.

## Cause

About ten places in `copies`, `submit` and `get` joined a share's path, which is composed, to the folder.

## Fix

They find the path through `content::Places`. `submit` also takes a named path in either form.

## Test

`editing::disks::a_name_that_the_disk_has_in_another_form_is_the_same_file`.
