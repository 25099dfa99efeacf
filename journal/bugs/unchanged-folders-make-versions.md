# Unchanged folders make versions

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Two owners share unchanged folders in turn. Each `share` makes a version, in which only the top folder's time differs.

## Cause

The top folder's time is always published. This comes from reading the code.

## Fix

A folder with no change and no touched file announces the other owner's version as its own, once its device holds all of that. It waits up to 10 s for its own mirror's report. After a restore, or if the publisher is no longer an owner, it still makes a version.

A first try looked for the folder's files in the library's record of the other owner's version, and the bug still showed. A second announced nothing. Two tests then failed, since an unchanged `share` is how one takes over from a device that is to be dismissed.

## Test

`two_owners_unchanged_folders_make_no_versions` in `tests/cli/fetched_copies.rs`.
