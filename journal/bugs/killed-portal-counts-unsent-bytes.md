# After a portal's kill, a `delivered` row can count bytes that never left

Area: people. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

A portal is killed while a viewer stalls, and the viewer hangs up. After the restart, a viewer asks for the rest from a little past what the first one got. The audit says that the file was delivered.

## Cause

Each chunk is logged before it leaves. The kernel goes on sending after the kill, until the viewer hangs up, so no log can say how much of its queue left.

## Fix

Bytes of which the portal cannot know whether they left are *unsure*. A file that is whole only with them gets an `unconfirmed` row in place of `delivered`. The sums are kept twice, with and without them, so they never take the parts of a true delivery.

| A reply ends by | Unsure |
|---|---|
| A kill | All of it |
| A revocation, or a stop whose viewer takes nothing for a second | The kernel's queue, and the margin below |
| A hang-up | A margin of a few KiB, for headers and TLS. The rest of the queue is taken back |
| A refusal, as when the count runs out, or [any other stop](../testing-the-portals-webdav.md) | Nothing. The reply ends only once all that it was given has left |

A stop and a hang-up had the same fault as the kill, with a smaller gap. The server now gets one chunk at a time, since the error of TLS's overhead otherwise adds up over a long reply.

The plan was to log what the viewer has acknowledged. That was not built: a download resumes beyond the last logged byte anyway, so it would get the same row, for a call and a line at each chunk.

It costs a new command and a new action in the ledger. A download that is resumed across a kill gets `unconfirmed`, where it got `delivered`. A resume and a gap are the same request there. Of 40 downloads over TLS that curl broke off and resumed, one fell in the margin and was `unconfirmed` too. Sending 1 GiB took 1.00 to 1.11 s of the processor in a test build, and 0.85 to 1.02 s in the release build of 0.7. No two release builds were compared.

## An earlier fix, now deleted

Whenever a socket was full, the portal logged how many bytes waited for it. It withdrew that before its next write, and a restart took back what was still logged. So a resumed download kept its row. For a viewer that read on after the kill, gaps of 1, 1,000 and 100,000 bytes each gave a false row before, and none did with the fix. It cost two more lines in the log for each wait: for 2 GiB at 200 MB/s, 11,200 lines in place of 8,200, and 1 to 3% more processor time in two runs on a busy machine.

What was left was the kernel's queue, and a kill in the middle of a write. To drop those bytes would deny its row to every download that is resumed after a kill.

## Test

`no_byte_counts_for_a_delivery_that_was_on_its_way_when_the_portal_or_the_viewer_ended` in `tests/cli/portal/deliveries.rs`, and those in `crates/portal/src/deliveries/sums.rs`.
