# An update opens a file to a user whose ACL entry was removed

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A copy's folder has a default ACL that lets a colleague read. The user closes one file with `setfacl -b` and `chmod 640`. After `get --delete`, the colleague can read its new version.

docs/get.md: "A new version of a file stays closed to the users that its mode, group or ACL shut out." In release 0.6 too: yes. A file whose ACL shuts out only its own group, with `g::---`, is opened to that group too.

## Cause

`copy_acl` in `download/readers.rs` does nothing if the old file has no ACL, so the new one keeps what it inherited from the folder. `needs_group` reads the group's bits from the mode, where an ACL has its mask.

## Fix

A new version gets the old file's group, ACL and mode exactly, so also its lack of an ACL. If the group cannot be given, the ACL's own entry for it counts, and not the mask.

The cost is that a default ACL which was put on the folder later no longer reaches updated files.

## Test

`an_update_neither_adds_nor_drops_an_acl_even_in_a_container` in `tests/cli/copies/readers.rs`.
