# After a power cut, a file that never arrived counts as fetched

Area: writes. State: fixed.

## Found by

The author of [exact bases](../exact-bases.md), by reading.

## How it showed

The power fails while `get` brings a colleague's new file. The artist makes a file of that name, and `submit` replaces the colleague's with exit 0.

## Cause

The record had the file's mark. Only the index, which is not synced, said that it was still arriving.

## Fix

The record says that too, in the same sync. See [exact bases](../exact-bases.md#a-cut-off-get).

## Test

`editing::bases::a_power_cut_in_a_get_lets_no_new_file_replace_one_that_never_arrived`. It cuts the record and the index back to what had been synced.
