# `fsspec.open` dropped `wait` and `if_hash`

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

The call returned while the only mirror was off, and a wrong hash replaced the file.

## Cause

fsspec gives such keywords to the filesystem, or to its topmost layer, and neither kept them.

## Fix

They are that filesystem's defaults. A call refuses a keyword that it does not know. See [the rule](../what-a-program-meant.md).

## Test

`test_no_keyword_is_dropped` in `python/tests/test_closing.py`.
