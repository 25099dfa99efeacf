# Three frames that were put to `v001/` became one file

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

`put_file` to a path with a last slash raised nothing, and the share got a file named `v001`.

## Cause

`_strip_protocol` drops the slash, and only `put` looked before that.

## Fix

One function reads every target. A call that has no name to add raises. See [the rule](../what-a-program-meant.md).

## Test

`test_a_slash_names_a_folder_in_every_call` in `python/tests/test_putting.py`.
