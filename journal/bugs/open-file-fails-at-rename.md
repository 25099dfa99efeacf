# An open file fails when its owner renames its folder

Area: reading. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

With no mirror, the owner ran `mv wip final` and shared again. A movie that was open on a following mount gave EIO, as `replaced`, while the same mount read the same bytes under the new name.

## Cause

The publisher looks for an earlier version's file at its own place, and at the same path in the newest version. The reader carries an open file over only to the same path.

## Fix

The reader cannot search, as listings cost units and the new name may be outside its scope. So before the publisher says `replaced`, it looks for the same hash in the folders that differ between the two versions.

Any holder can cause that search, for no unit. So it ends after 20,000 files, and its result is kept for the eight latest pairs of versions. An index of the whole newest version was not built: beside a watch it would be made again for every version.

A file that was renamed and is yet to be shared still fails, and so may one among more than 20,000 changed files.

## Test

`mount::names::an_open_file_is_read_from_its_publisher_after_a_rename` renames a folder, renames a file and writes another in its place, and deletes a third. It failed before the fix.
