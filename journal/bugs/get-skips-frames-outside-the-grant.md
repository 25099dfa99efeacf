# Get skips frames outside the grant

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

`get --path plate.####.exr@1001-1010` under a grant of 1001-1005 exits 0, with no note. Named one by one, an ungranted frame gives 3.

## Cause

`walk.rs`, `check_frames` and `shortfall.rs`, `absent` accept any one frame. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/get-skips-frames-outside-the-grant.py` shows it.
