# Another home's `get` leaves old bytes in a shared folder, which then publishes them

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A second owner shares its folder, and updates it with `get --delete` from a reader's home. A replaced file stays there as `NAME.kept-1`. The next `share` publishes it, so readers get the replaced bytes again.

docs/get.md: in a folder that publishes to the same share, a found file "counts as your own file in the way instead". In release 0.6 too: yes.

## Cause

`is_shared` in `download/kept.rs` also needs the home that runs `get` to have a library. The folder's own record, which says that it has been shared, is not enough.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/readers-get-publishes-a-kept-file.py` is expected to fail.
