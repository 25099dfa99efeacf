# `submit` missed an edit through a mapping on tmpfs

Area: writes. State: fixed.

## Found by

An independent review of the code, confirmed on real processes.

## How it shows

A program maps a fetched file on tmpfs, reads it, changes it and closes it. `submit` says that nothing has changed.

## Cause

tmpfs does not date a write to a page that was read first. `share` trusts no stamp there, and the survey of a copy did.

## Fix

Both ask `host::writers::is_in_memory`. The survey does so for each folder, so it also trusts no stamp on an exFAT disk inside the copy. Each `submit` on such a disk hashes every file, as `share` does. It no longer records each of them anew.

## Test

`editing::disks::an_edit_through_a_mapping_is_seen_on_a_disk_in_memory`.
