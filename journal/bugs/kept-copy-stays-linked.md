# A kept copy left names linked that the share had parted

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Two shots had equal files with equal times. During the owner's `cp -al` snapshot they counted as one, and `get --delete` linked them. It never parted them, so an edit of one shot's notes changed the other's.

## Cause

A file with the right bytes, time and mode was left as it was, whatever other names it had.

## Fix

An update fetches a name again if it finds its file at another name too, unless the share has both hard-linked. Links that the user made, within the copy or to a snapshot, stay.
The cost is that file's units. While the owner's snapshot lasts the names are still one, as the manual says.

The first try also counted a name that was about to be replaced, and fetched the other for nothing. An older test caught that.
To part every file that has several names would fetch a whole copy again after each snapshot of it.

## Test

`copies::whose::names_that_the_share_has_parted_are_parted_and_the_users_links_stay` and `a_watch_parts_one_name_from_two_that_stay_linked` in `tests/cli`.

## Later

Since then [readers make no hard links](../no-hard-links-in-copies.md), and the tests of [that bug](get-links-unrelated-files.md) replace these.
