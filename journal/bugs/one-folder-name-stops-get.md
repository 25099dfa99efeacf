# One folder that exFAT cannot name stopped a whole `get`

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

With a folder `take 10:45`, a plain `get` fetched nothing, and said that the way was deleted during the download.

## Cause

A plain `get` refuses early if something is in its way, and took any failure to make a folder for that. exfat-fuse answers ENOENT for such a name.

## Fix

Only a file or link in the way refuses early. Otherwise the rest arrives first, and the message names this cause too.

## Test

`a_folder_that_the_disk_cannot_name_stops_no_other_name` in `tests/cli/copies/disks.rs`.
