# A home keeps a file for every following capability

Area: reading. State: fixed.

## Found by

An independent tester of reading.

## How it shows

A node that runs job after job gains 4 KiB in `cache/newest` for each, for good.

## Cause

That file keeps a revoked capability [from going back a version](r17-revoked-opens-later-version.md) in a new process. Nothing deleted it.

## Fix

Only the latest 256 are kept, as for listings. Each share's own file stays, and it alone guides capabilities that are not revoked. A running process also remembers its own. So what is lost is that a new process, under a revoked capability with 256 later ones, goes by the version that it hears of.

## Test

`only_the_latest_capabilities_keep_a_file_and_every_share_does` in `crates/client/src/newest.rs`.
