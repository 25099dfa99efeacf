# `get` changed the time and mode of the user's own equal file

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A file of the user's had the share's bytes. A plain `get` gave it the owner's time and executable bit, and said nothing.

## Cause

Attributes were set on whatever was equal, without asking the guard.

## Fix

They are set only on what the copy wrote, or under `--replace` or `--adopt`. The same holds for a link's time. Such files are named, as `untouched` in `--json`.

The cost: a folder that was seeded with `cp -r` needs one `--adopt` to get its owner's times. Until then a watch hashes those files at each version.

## Test

`the_users_equal_file_keeps_its_time_and_mode_until_it_is_given_up` in `tests/cli/copies/whose.rs`.

## Tried and dropped

To fail would stop the watch of everyone who hands in a render. To replace the file and keep the old one would double a seeded folder. Neither was built.
