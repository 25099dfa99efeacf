# Open file outlasts its withdrawal

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A file of a copy is open with O_RDWR, unchanged, when it leaves the share. `get --delete --watch` calls the version complete and does not name it. It stays through the next version too. One `get --delete` also exits 0 with no word.

## Cause

`download/guard.rs`, `read` gives no claim. `clear.rs`, `clear_file` reports nothing for that, and `kept.rs`, `update` takes the folder for swept.

## Fix

An open file is hashed too. If it is as the copy wrote it, the update names it and exits 2, and a watch tries again until it is closed. One that the user has edited is theirs, and holds nothing up.

## Test

`tests/cli/copies/updates.rs`, `a_withdrawn_file_that_is_open_for_writing_is_named_and_goes_once_it_is_closed`.
