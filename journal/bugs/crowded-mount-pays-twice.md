# A crowded mount with no disk cache pays for blocks again

Area: mount. State: fixed.

Release 0.5 has it.

## Found by

Looking for [the gateway's mistake](crowded-gateway-pays-twice.md) elsewhere.

## How it shows

One program reads 24 files of 8 MiB in turn, 64 KiB at a time, on a mount with `--cache-mib 8 --disk-cache 0`. A count from `--passes 1` ended at 20% of the bytes, and with 0.5 at 25%. With the disk cache, which is the default, all were read. One run each.

## Cause

A block leaves the memory before its reader has finished it. A gateway's reply now claims its block, and lets go when it ends. A pinned mount hears of no `close`, so it cannot tell a slow reader from one that has left.

## Options

| Option | Doubt |
|---|---|
| Claim anyway | A program that reads the heads of 4,096 files could make the mount keep 4 GiB |
| **Hand the block to the page cache as it leaves** | Chosen, and the only one built. It alone keeps both the count and `--cache-mib` |
| Take `open` and `release` when there is no disk cache | It is sound, but that mount would lose its quick repeats and become a third kind |

## Fix

An unread block that the disk cannot take goes to the kernel with `FUSE_NOTIFY_STORE`.

- The kernel makes that call wait for reads of the same pages. So the cache answers from the block until the call returns.
- No fetch waits for the call. A read that spans two blocks would otherwise wait for room that waits for that read.
- After each call the mount checks for a revocation, and then drops the file's pages again.

A block is still paid for twice if the kernel itself evicts the pages, if the reader uses `O_DIRECT`, or if the block leaves before the kernel has the answer to its file's look-up.

## Test

`mount::page_cache::one_pass_is_enough_for_more_slow_readers_than_the_memory_has_blocks` is the case above, on a pinned mount and on one that follows. Before the fix the count ended at 22%.
