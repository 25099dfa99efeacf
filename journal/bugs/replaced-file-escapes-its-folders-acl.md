# Replaced file escapes its folders acl

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. Release 0.6 has it too.

## How it showed

An ACL shuts a user out of `out`. After a retake, that user reads the first take in `.countdown/.received/*/replaced`. docs/writes.md, "Receiving".

## Cause

`spot.rs`, `is_more_private` reads only modes. This comes from reading the code.

## Fix

`privacy.rs` holds the one rule for whether a folder may shut out a user of its disk's top. It now reads both folders' POSIX ACLs, and counts the right to list as well as the right to enter. A folder whose ACL only lets more users in is not private, or an artist could not back the folder up. NFSv4 and SMB ACLs are not read.

The first attempt asked for the ACL's length with an empty buffer, and found no ACL. The script caught that.

Since [the commit](../whole-deliveries.md), a replaced file stays in its own folder, under an ACL of any kind, and `privacy.rs` is gone. No NFSv4 or SMB disk was tried.

## Test

`tests/cli/writes/users.rs`, `a_user_whom_an_acl_shuts_out_of_a_folder_cannot_read_its_replaced_files`, and `a_delivered_file_inherits_the_default_acl_of_its_folder`.
