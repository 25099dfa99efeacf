# A holder is refused the very range of frames that it was granted

Area: access. State: open.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

An owner grants `plate.####.exr@1-3`, where a folder has the name of frame 2. The holder's `get --path` of that range exits 3, and its `delegate` exits 4.

Both work if frame 2 is missing altogether. In release 0.6 too: no. It came with 8a9b25d7.

## Cause

`without_stray_folders` cuts the folder's number out of the scope, and both commands require every frame of a range.

## Fix

None fits the present format. The holder sees frames 1 and 3, just as if the owner had withheld a real frame 2. If `get` or `delegate` took the part that is held, a job would get a short range with exit 0. Only a scope that says "files only" would tell the two apart, and the ledger has no such scope. The cut stays, since the leak that it mends is worse. Leave out `--path`, or the frame list.

## Test

`scripts/known-bugs/clients/granted-range-is-refused-to-its-holder.py` is expected to fail.
