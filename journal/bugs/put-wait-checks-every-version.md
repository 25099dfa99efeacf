# Put wait checks every version

Area: writes. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

Under a grant of the whole share, `put --wait` of 100 bytes has the mirror look at every version that it holds: 4 s of processor time for 5,000 frames and 40 versions. Frame by frame, that grows as the square. In a farm of 200 jobs, waits rose from 3 s to 36 within four minutes.

## Cause

`wait.rs`, `wait_and_find_unmirrored`, sets `checks_all` by the grant's paths. `tended.rs`, `start`, then sets `owes_check` if the mirror had begun on that version. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/put-wait-checks-every-version.py` shows it.
