# `get --replace` of an older version overwrote a later delivery

Area: get. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

A retake was delivered into a folder. `get --replace` under a capability for the version before put the old take over it, and exited 0. The retake may have had no other copy.

## Cause

[The check for later work](get-displaced-a-delivery.md) needs the version's number, which was known only for the newest.

## Fix

With `--replace`, a pinned `get` leaves what the folder itself has published since that version. An owner asks the group for the number. Another holder is not told it, so all that the folder has published counts, unless the version is the folder's last or the record came with a `cp -a`.

What a folder has only fetched does not count, so a copy can still go back. To take a published file back on purpose now needs one more step: move it away first.

## Test

`writes::turns::a_pinned_get_replaces_a_slip_but_no_later_delivery` in `tests/cli`. The ordinary work beside it is `fetched_copies::an_owners_copy_takes_what_it_only_fetched_back_to_a_pinned_version`.
