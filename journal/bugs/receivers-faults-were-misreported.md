# A damaged record was blamed on the writer's name, and the log named no path

Area: writes. State: fixed.

## Found by

Independent testers of writes and of a studio.

## How it showed

`put` of a free name exited with 2 and "use another name". After "see the log", the log had only "Permission denied".

## Cause

A damaged record is bad input to `share`, and the receiver took all bad input for the path's fault. Errors of the disk were logged bare.

## Fix

After a failed publication the receiver reads the record, and gives exit 6 if it cannot. The log names the path and the share.

## Test

`writes::faults::a_damaged_record_is_the_receivers_fault_and_a_failed_rename_is_logged_with_its_path` in `tests/cli`.
