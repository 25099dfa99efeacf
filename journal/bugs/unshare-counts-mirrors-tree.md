# `unshare` counted on a mirror's own tree

## Found by

An independent tester of the operator's tools.

## How it showed

An owner on the mirror's machine, with a home of its own, shared the mirror's `newest`. `unshare` took that for the publisher's copy and exited 0. No copy was left.

## Cause

A device knew only its own store.

## Fix

A store has a mark, `.countdown-mirror`, and one of an earlier release is known by the library beside it. `share` and `mirror adopt` refuse a folder in any store, and no deletion counts on a file in another device's.

## Test

`the_store_of_another_device_is_neither_shared_nor_counted_on` in `tests/cli/pruning/last_copies.rs`.

## Limits

A tree that is exported or bind-mounted without the folders above it cannot be told from any other folder.
