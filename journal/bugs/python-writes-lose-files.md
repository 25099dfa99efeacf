# Python's writes lost files without an error

Area: python. State: fixed.

## Found by

An independent tester of [counted writes](../trying-writes.md), before any release had them.

## How it showed

`fs.open(path, "wb", compression="gzip")` closed cleanly and delivered nothing, as did bz2, xz and zip. A text file that was dropped unclosed was delivered half written. `fs.put("*/f", folder)` delivered only the last `f`. `mode="create"` replaced a file.

## Cause

fsspec's compressors leave the file below them open, and Python's text wrapper closes its file when it is collected. Matches went by their last name, and a capability may replace its own files.

## Fix

`open` makes its own wrappers, which deliver on a clean close alone. Matches keep their folders, and two files for one name are refused, as is `mode="create"`.

## Test

The last two tests of `python/tests/test_writing.py`.
