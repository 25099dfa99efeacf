# `make` missed a frame that was gone and came back

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A clip was built while a frame was missing. The frame came back as it had been, and the clip stayed short. The tester's script was lost. Its summary spoke of a frame that went back to earlier content, and this is the case that was reproduced.

## Cause

The record kept the frame's last content and date. Nothing noted that it had been missed, so it looked unchanged.

## Fix

A look-up that fails marks the record. A listing whose names differ from the last renews the folder's record and then those of its names, so an older record is that of a name which has left. Records hold only hashes, so the missing names cannot be found directly. A name that is back is a change, and so is all that a folder brings back.

## Test

`mount::dates::make_sees_a_frame_that_was_gone_and_is_back_as_it_was` in `tests/cli`. Two more are in `crates/mount/src/dates.rs`.
