# A save that was not yet shared was called corrupt

Area: serving. State: fixed.

## Found by

The journal had it as a known limit. An independent tester of the known limits showed it on the real programs.

## How it showed

The owner saved a file. Until the next `share`, a read of the old bytes was refused as `corrupt`.

## Cause

Other bytes counted as damage unless a newer version explained them.

## Fix

Outside a mirror's store, a file whose modification time has moved since it was hashed was saved again, and is called `replaced`. Rot moves no time, and is still `corrupt`. The file is withdrawn either way, and the exit code stays 7.
Tests that played rot by an ordinary write now put the time back.

## Test

`a_save_that_is_yet_to_be_shared_is_not_called_damage` in `crates/content/tests/content/damage.rs`.
