# pyarrow left linked files out of a dataset

## Found by

An independent tester of the clients. The tester's script was lost, so it was reproduced from a summary.

## How it showed

A folder with a table, a link to a table and a link to a folder gave one row of three, with no error.

## Cause

A listing gives a link the type `link`, and pyarrow skips what is neither a file nor a folder. On a local disk it follows links.

## Fix

When pyarrow lists, a link is shown as what it leads to. The package knows that from the stack. Doing so for everyone would change what the manual says of `ls`, and make each listing pay for its links.

## Test

`test_pyarrow_finds_what_links_lead_to` in `python/tests/test_libraries.py`. It has a stand-in for pyarrow's few lines. pyarrow 27 was run once, and gave the rows that it gives on the disk.
