# Unlisted folder stops all of get

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

The publisher is off, and a mirror has one of two shots. `get` exits 6 with no file at all.

## Cause

`walk.rs`, `walk_version` fails at the first folder that no peer lists.

## Fix

`get` leaves out such a folder, brings the rest, deletes nothing and then fails. It does not ask for further folders that only the same peers could list.

The first attempt used the download's rule for files, and still failed: a listing is refused with `NoPeer`, which that rule takes for the end. Merely adding that refusal would have waited 3 s for every eight folders.

## Test

`tests/cli/copies/updates.rs`, `a_folder_that_no_peer_lists_stops_no_other_and_loses_nothing`.
