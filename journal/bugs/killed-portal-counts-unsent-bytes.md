# After a portal's kill, a `delivered` row can count bytes that never left

Area: people. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A portal is killed while a viewer stalls. After the restart, a viewer asks for the rest from a little past what the first one got. The audit says that the file was delivered.

## Cause

Each chunk is logged before it leaves, and a killed portal [takes nothing back](../what-was-delivered.md).

## Fix

None. The kernel goes on sending after the kill, until the viewer hangs up, so no log can say how much left. Logging at each write to the socket would only narrow the gap. To drop the last chunks would deny its row to every download that is resumed after a kill. To count them up to where a later range starts gives this very row.

## Test

`scripts/known-bugs/assorted/killed-portal-counts-unsent-bytes.py` is expected to fail.
