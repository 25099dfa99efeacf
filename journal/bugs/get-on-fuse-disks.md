# `get` lost times on FUSE disks, and failed at dead links

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

On bindfs and exfat-fuse, `get` exited 0 with no time kept. On bindfs a link that led nowhere failed every run with exit 2, which release 0.4 had passed.

## Cause

libfuse 2 ignores a call that sets only one of the two times. And it answers `fstatfs` of a link by following it.

## Fix

`get` sets the time of access too. A link's file system is asked of its folder.

A waiting `get` is shown that another is alive by the time of access alone. That was left: to set both could undo a finished file's time. So on such a disk it may give up early, with an error.

## Test

`a_copy_on_a_fuse_disk_has_its_times_and_links_that_lead_nowhere` in `tests/cli/copies/disks.rs`.
