# What a rehearsal's killed `get` wrote was published in the real group

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A rehearsal's `get` replaces a file in the real folder, and is killed before it writes the record. The real group's next `share` publishes that file as the owner's edit.

## Cause

The real group's record was dropped only after the download.

## Fix

`get` takes the record over for its group, and drops the other groups' records, before it changes a file.

## Test

`what_a_killed_get_has_written_is_not_published_in_the_real_group` in `tests/cli/restore/rehearsals.rs`.

The same steps, played by a script, showed the bug at the start of this work. The test also passes on a later build without this fix, whose `get` stops at the held record before it names a file. So it does not isolate the fix.
