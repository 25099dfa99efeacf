# Get undoes a users chmod

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

`get --delete` silently undoes a user's `chmod +x` of a file that the share has not changed. An updated file also goes from 0600 to 0644, which the script prints but does not judge.

## Cause

`destination.rs`, `keep`: a mark has no mode, so the file still counts as untouched.

## Fix

The copy's record has a mark for each file that is executable in the share. `get` changes that bit only if the share has changed it since, or with `--replace` or `--adopt`. Otherwise it names the file. A new version of a file stays closed to a group, and to others, that could not read the old one.

A record from release 0.6 has no such marks. So its first update may undo a `chmod -x` once, or take the owner's for the user's `chmod +x`.

## Test

`tests/cli/copies/updates.rs`, `a_users_chmod_stays_and_the_owners_arrives`.
