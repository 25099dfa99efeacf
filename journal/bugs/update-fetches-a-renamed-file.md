# Update fetches a renamed file

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

The owner renames a movie. `get --delete` fetches it all again, and exits 5 on a count that is enough for `--watch`.

## Cause

`download/known.rs`, `holding` knows only what this process has seen. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/update-fetches-a-renamed-file.py` shows it.
