# An update from a rootless container closes files to everyone else

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A copy's folder has a default ACL that names a colleague. `get --delete` runs in a user namespace that does not map that user, as in a rootless container. Each updated file gets the mode 600, with exit 0 and no note, so nobody else can read it.

docs/get.md keeps a new version closed only to those who were shut out of the old one. In release 0.6 too: no.

## Cause

In the namespace the old ACL shows the id -1, which `fsetxattr` refuses. `inherit_readers` answers any such error by barring the group and others, though the new file has inherited the same ACL.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/update-in-a-container-shuts-all-out.py` is expected to fail.
