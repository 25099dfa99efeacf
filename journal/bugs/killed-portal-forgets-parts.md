# A download that is resumed after a kill of the portal is not recorded

Open. The viewer gets the right bytes, but the audit lacks a delivery that took place.

## Found by

Designing [the record of deliveries](../links-for-a-browser.md#what-counts-as-delivered).

## How it shows

A viewer fetches the first 2,000,000 bytes of a 3 MiB file. The portal is killed and started again, and the viewer fetches the rest.
`audit` has `delivered` rows for the files fetched before and after, and none for this one. After SIGTERM it has one.

## Cause

The portal sums the parts of each download in memory, and saves the sums only at a clean stop.

## What might mend it

Saving the sums when a reply ends would pass the test, but would miss a reply that the kill cuts short. That needs a write for each chunk. Neither was built.

## Test

`a_download_that_is_resumed_after_a_kill_of_the_portal_is_recorded` in `tests/cli/portal/mod.rs` is an expected failure.
