# Open file outlasts its withdrawal

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A file of a copy is open with O_RDWR, unchanged, when it leaves the share. `get --delete --watch` calls the version complete and does not name it. It stays through the next version too. One `get --delete` also exits 0 with no word.

## Cause

`download/guard.rs`, `read` gives no claim. `clear.rs`, `clear_file` reports nothing for that, and `kept.rs`, `update` takes the folder for swept. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/open-file-outlasts-its-withdrawal.py` shows it.
