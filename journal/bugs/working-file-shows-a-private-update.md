# The new version of a private file is open to all while it is fetched

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A user closes a fetched file with `chmod 600`. `get --delete` gathers its new version in a `.countdown-*.part` that every user can read. If the update is cut off, that file stays.

docs/get.md: "A new version of a file stays closed to the users that its mode, group or ACL shut out." A user who opens the working file can also read all the rest through that descriptor. In release 0.6 too: yes.

## Cause

`download/naming.rs` calls `inherit_readers` only when the finished file gets its name.

## Fix

A working file that will replace another is made with the mode 600, and gets that file's readers before its first byte. It gets them again at a resume, and when it is named.

## Test

`the_working_file_of_a_private_file_is_private` in `tests/cli/copies/readers.rs`.
