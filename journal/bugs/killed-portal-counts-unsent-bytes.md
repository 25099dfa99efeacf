# After a portal's kill, a `delivered` row can count bytes that never left

Area: people. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A portal is killed while a viewer stalls, and the viewer hangs up. After the restart, a viewer asks for the rest from a little past what the first one got. The audit says that the file was delivered.

## Cause

Each chunk is logged before it leaves. The kernel goes on sending after the kill, until the viewer hangs up, so no log can say how much of its queue left.

## Fix

Whenever a socket is full, the portal now logs how many bytes wait for it. It withdraws that before its next write, and a restart takes back what was still logged. So a resumed download keeps its row. For a viewer that read on after the kill, gaps of 1, 1,000 and 100,000 bytes each gave a false row before, and none did with the fix. It costs two more lines in the log for each wait: for 2 GiB at 200 MB/s, 11,200 lines in place of 8,200, and 1 to 3% more processor time in two runs on a busy machine.

What is left is the kernel's queue, and a kill in the middle of a write. To drop those bytes would deny its row to every download that is resumed after a kill.

## Test

`bytes_that_a_killed_portal_still_held_count_for_no_delivery` in `tests/cli/portal/deliveries.rs` has the mended part. `scripts/known-bugs/assorted/killed-portal-counts-unsent-bytes.py` is expected to fail.
