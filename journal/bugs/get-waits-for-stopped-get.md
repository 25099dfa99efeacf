# A `get` waited without end for a stopped one

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

It showed no progress and no reason for 50 s.

## Cause

A busy file was polled with no limit.

## Fix

A download touches the files that it holds each second. Another gives up after 10 s without that, and names the file.

## Test

`tests/cli/copies/trouble.rs`: `a_get_gives_up_on_a_file_that_a_stopped_one_holds`.

## Tried and dropped

Fetching under another name would never fail, but spends the units twice. It was not built.
