# `share` called a delivered file lost while it waited for its name

Area: writes. State: fixed.

## Found by

[A trial of whole deliveries](../trying-whole-deliveries.md). No release has it.

## How it showed

A committed file could not be renamed, as on a full disk. `share` said that the folder had lost it, and advised giving it up, though it was served.

## Cause

The note covered each file that the share serves from the folder, and that is not under its name.

## Fix

A file that is still under its staged name is not lost.

## Test

`a_folder_that_takes_no_name_holds_up_no_other_delivery_of_its_version` in `tests/cli/writes/commits.rs`.
