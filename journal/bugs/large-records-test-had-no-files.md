# The test of a large record used an emptied folder

Area: testing. State: fixed.

## Found by

CI.

## How it showed

`one_changed_file_reads_and_writes_little_of_a_large_record` damages a part of the record that `share --path` should not need. `share` read it.

## Cause

Since [a first `--path` notes an emptying](second-path-forgets-the-emptying.md), `share` reads rows until it finds an untouched file. The test's folder had none of its 50,000 recorded files, so it really was emptied.

## Fix

The folder now has the file of its first row. The assertions are the same.

That fix has a cost, which this test no longer sees. In a folder with no untouched file, every `share --path` reads the whole record.

## Test

That test, and `an_emptied_folder_reads_all_of_a_large_record_and_still_writes_little` for the cost.
