# Update fetches a renamed file

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

The owner renames a movie. `get --delete` fetches it all again, and exits 5 on a count that is enough for `--watch`.

## Cause

`download/known.rs`, `holding` knows only what this process has seen.

## Fix

A process's first update looks in the copy's record for the contents that it lacks. The record has only hashes of paths, so the copy's folders are then searched for those names. A local copy is verified like a fetched one.

## Test

`tests/cli/copies/updates.rs`, `a_new_process_copies_renamed_files_locally`.
