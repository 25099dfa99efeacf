# Get skips frames outside the grant

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

`get --path plate.####.exr@1001-1010` under a grant of 1001-1005 exits 0, with no note. Named one by one, an ungranted frame gives 3.

## Cause

`walk.rs`, `check_frames` and `shortfall.rs`, `absent` accept any one frame.

## Fix

`get` exits 3 before it fetches, and names the first frame that was asked for and is not granted. A gap in the share's own frames is still no error. A holder cannot tell whether a frame outside its grant exists, so a range that is wider than the grant is refused even if none does.

## Test

`tests/cli/copies/updates.rs`, `frames_outside_the_grant_are_refused_and_gaps_inside_it_are_not`.
