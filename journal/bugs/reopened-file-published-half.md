# Half of a file is published if its writer cannot be seen

Area: watching. State: open.

## Found by

The authors of the rules for publishing, by reading the code. Release 0.6 has it too.

## How it showed

A writer closes a file, and opens it again to append. A `share` in between publishes the half. So it does if a writer pauses for longer than `--settle` on another NFS client, or as another user with no watch. NFS cannot be staged in the tests.

## Cause

Nothing shows that more is to come.

## Fix

None is possible: until the writer returns, all is just as if the half were the whole file. A longer rest only moves the limit. The next `share` publishes the rest, and a writer that renames its finished file is safe.

## A third reading

It was proposed that a file which a watch has seen reopened and extended should rest for `--settle`. That was not built. The first close shows no sign, so the first part is still published. The rest would then delay the whole file, and readers would get the half for a minute longer.

## Test

`scripts/known-bugs/writes/reopened-file-published-half.py` is expected to fail.
