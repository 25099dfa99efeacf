# An update from a rootless container closes files to everyone else

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A copy's folder has a default ACL that names a colleague. `get --delete` runs in a user namespace that does not map that user, as in a rootless container. Each updated file gets the mode 600, with exit 0 and no note, so nobody else can read it.

docs/get.md keeps a new version closed only to those who were shut out of the old one. In release 0.6 too: no.

## Cause

In the namespace the old ACL shows the id -1, which `fsetxattr` refuses. `inherit_readers` answers any such error by barring the group and others, though the new file has inherited the same ACL.

## Fix

An ACL that the new file has inherited already is not set again. One that differs, and names an unmapped user, still leaves the file to its owner alone.

## Test

`an_update_neither_adds_nor_drops_an_acl_even_in_a_container` in `tests/cli/copies/readers.rs`.
