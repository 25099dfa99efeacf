# pyarrow left linked files out of a dataset

Area: python. State: fixed.

## Found by

An independent tester of the clients. The tester's script was lost, so it was reproduced from a summary.

## How it showed

A folder with a table, a link to a table and a link to a folder gave one row of three, with no error.

## Cause

A listing gives a link the type `link`, and pyarrow skips what is neither a file nor a folder. On a local disk it follows links.

## Fix

`find(withdirs=True)`, which pyarrow calls, follows links for every caller. It leaves a link that leads nowhere, or back to a folder on the way there. For that, the gateway's `?stat` gives the real path.

The cost is a unit for each link's target. A program that wants links as links must use `walk` or `glob`.

## Test

`test_pyarrow_finds_what_links_lead_to` and `test_pyarrow_finds_each_file_once_though_links_lead_back` in `python/tests/test_libraries.py`. pyarrow 27 was run once on such a folder.

## Tried and dropped

The first fix had `ls` follow links when the stack showed pyarrow. A link to a folder above then had no end, and the dataset could not be read at all.
