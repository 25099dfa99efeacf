# A crowded mount with no disk cache pays for blocks again

Open. Release 0.5 has it too.

## Found by

Looking for [the gateway's mistake](crowded-gateway-pays-twice.md) elsewhere.

## How it shows

One program reads 24 files of 8 MiB in turn, 64 KiB at a time, on a mount with `--cache-mib 8 --disk-cache 0`. A count from `--passes 1` ended at 20% of the bytes, and with 0.5 at 25%. With the disk cache, which is the default, all were read. One run each.

## Cause

A block leaves the memory before its reader has finished it. A gateway's reply now claims its block, and lets go when it ends. A pinned mount hears of no `close`, so it cannot tell a slow reader from one that has left.

## Options, none built

| Option | Doubt |
|---|---|
| Claim anyway | A program that reads the heads of 4,096 files could make the mount keep 4 GiB |
| Hand the block to the page cache as it leaves | A read that comes meanwhile pays again, and it must not race with a revocation |
| Take `open` and `release` when there is no disk cache | It is sound, but that mount would lose its quick repeats and become a third kind |

## Test

`scripts/known-bugs/reading/crowded-mount-pays-twice.py`. Its control passes.
