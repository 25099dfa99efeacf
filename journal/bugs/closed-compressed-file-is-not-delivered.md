# A closed compressed file was never delivered

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A file from `fsspec.open(url, "wt", compression="gzip").open()` was written and closed. Nothing was delivered or raised.

## Cause

`OpenFile` adds its own compressor, which leaves the file below it open.

## Fix

For Countdown, and caching layers over it, `OpenFile.open` leaves the compression to the filesystem. That patches fsspec, as no word of the compressor's close reaches the file below.

## Test

`test_a_compressed_file_that_is_opened_with_no_block_is_delivered_by_its_close` in `python/tests/test_closing.py`.
