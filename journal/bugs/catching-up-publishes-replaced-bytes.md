# A folder that caught up published the bytes that another owner had replaced

Area: get. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

An owner's folder caught up with `get --delete` twice. Between the two, another owner replaced a file. The second `get` renamed the old one to `brief.txt.kept-1`, and the next `share` published that.

## Cause

[An earlier fix](folder-that-is-behind-cannot-fetch.md) let `get` into a shared folder. Its first run marked the owner's files as found in place, and such a file is renamed when a new version comes.

## Fix

In a folder that has published to the share, on a device that serves, such a file is in the way. `get` names it and exits with 2, and `--replace` overwrites it.

The first try went by the folder's record alone. An existing test failed, since `cp -a` carries that record into a plain reader's copy.

`--adopt` and a save during the update needed [another fix](readers-get-publishes-a-kept-file.md).

## Test

`catching_up_keeps_no_replaced_file_where_the_next_share_would_publish_it` in `tests/cli/fetched_copies.rs`.
