# Get undoes a users chmod

Area: get. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

`get --delete` silently undoes a user's `chmod +x` of a file that the share has not changed. An updated file also goes from 0600 to 0644, which the script prints but does not judge.

## Cause

`destination.rs`, `keep`: a mark has no mode, so the file still counts as untouched. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/clients/get-undoes-a-users-chmod.py` shows it.
