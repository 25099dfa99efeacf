# `get --delete --adopt` accepted one of the served folders

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A job's folder had been shared with `--path` into a show. `get --delete --adopt` then took over the show's own folder, and a `get --delete` of an older version deleted the only copy of an original.

## Cause

[The refusal](served-folder-emptied.md) looked only at the folder of the version's first file.

## Fix

It refuses a destination that is a served folder or lies in one, if it holds any served file. A tester of the first fix, which went by the folder alone, was refused a copy beside a job's output, and got past it with `new/../show`. It compares devices and inodes, since the same tester then showed it through a bind mount. So does the refusal of the device's home.
A container that sees the served folder only under another path, or another home, still cannot know it. There `--adopt` is the user's word that it is a copy.

The cost is one pass over the version's record, on a device that has one.

## Test

`copies::whose::every_folder_that_a_version_is_served_from_is_refused` in `tests/cli`.
