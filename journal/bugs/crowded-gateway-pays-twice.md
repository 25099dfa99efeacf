# A crowded gateway with no disk cache pays for blocks again

Area: gateway. State: fixed.

Release 0.5 has it too, and [the pipeline](../one-pipeline.md#memory) made it worse.

## Found by

[Trying the reader](../trying-the-reader.md) with more readers than the cache has blocks.

## How it shows

All have `--disk-cache 0` and a count from `--passes 1`.

| Readers | `--cache-mib` | Now | 0.5 |
|---|---|---|---|
| 32 quick ones, of 192 blocks in all | 64 | 200 units | 192 |
| The same | 16 | 237 units | 192 |
| 24 that take 64 KiB in turn | 8 | The count ends at 38 to 43% of the bytes | At 72% |

With the disk cache, which is the default, the second row costs 192 and the third reads all. A mount took 195 for the second row.

## Cause

From the code: `Store::shrink_to` drops the oldest block though a reply has yet to send it. A reply with no loan takes 32 KiB at a time, so it can fetch one block many times. Those fetches are no guesses, so the sixteenth does not bound them.
In 0.5 each reply kept its block, which [passed the bound on memory](paused-replies-pass-the-cache.md).

## Fix

A block that a reply is in the middle of is dropped only if the sixteenth pays to fetch it again. [The journal](../one-allowance-for-a-device.md#a-crowd-with-no-disk) says what gives way after that.

## Test

`waste::one_pass_suffices_for_more_slow_replies_than_the_caches_have_blocks` in the client's tests.
