# An open file fails when its owner renames its folder

Area: reading. State: open.

## Found by

An independent tester of the clients.

## How it showed

With no mirror, the owner ran `mv wip final` and shared again. A movie that was open on a following mount gave EIO, as `replaced`, while the same mount read the same bytes under the new name.

## Cause

The publisher looks for an earlier version's file at its own place, and at the same path in the newest version. The reader carries an open file over only to the same path.

## Fix

None was built. No byte is lost or wrong, and a mirror avoids it. The manual now says that the bytes must keep their name.

The publisher has no index from bytes to paths. A search of the newest version at each failed read would let any holder make it read the whole record again and again, for no unit.
The reader cannot search, as listings cost units and the new name may be outside its scope. What is left is such an index, made once for each version.

## Test

`scripts/known-bugs/reading/open-file-fails-at-rename.py` is an expected failure.
