# `--passes 1` runs out if a job runs `get` once for each file

Area: get. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

108 of 150 small files arrived, as under release 0.6.

## Cause

By the code, each run pays a unit to look its file up, and one to read it. Only a process that looks up several names in a folder lists that folder instead.

## Fix

None. Looking a single path up in its folder's listing was built, and all 150 files arrived. But one small file of a folder of 30,000 then cost three units, and a count of two, which had paid for it, ran out. So it was taken back.

Taking the entry from the file's first block, as a gateway does, would mend it. That was not built: `get` lists all its paths before it opens any file.

## Test

`scripts/known-bugs/assorted/get-for-each-file-runs-out.py` is expected to fail.
