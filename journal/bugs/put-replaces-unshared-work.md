# `put --replace` replaces or trims the owner's unshared work

Area: writes. State: fixed.

## Found by

A reading of the known issues against the code. Release 0.7 has it too.

## How it shows

The owner saves a fix of a frame in the receiver's folder. Before it is shared, a job delivers a retake with `--replace`, or trims that frame. The fix gets a hidden name, and the next prune deletes it. It was in no version, and no command says a word.

## Cause

`--replace` allowed any file. Only a folder that was behind had its file compared with its record.

## Fix

[A delivery replaces only what was published](../deliveries-replace-published-bytes.md). Otherwise all of it is refused with exit code 2.

## Test

`no_option_replaces_or_deletes_what_the_owner_has_not_shared`, and its twin `a_new_date_mode_or_inode_is_no_unshared_work`, in `tests/cli/writes/unshared.rs`.
