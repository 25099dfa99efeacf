# A short stall of a full mirror sends its readers to the laptop

Area: on-demand. State: fixed.

It cost bytes and time, and on a thin link it could fail reads.

## Found by

`a_slow_laptop_sends_a_version_once_and_no_mount_fails`, on a busy machine.

## How it showed

A full mirror still lacked the new version, and was fetching for six mounts. The laptop sent 1.5006 times the version: once to the mirror, and 6 MiB more.

## Cause

Readers spare an untimed publisher only for a mirror that fetches. They learnt that of a full mirror from `Refusal::Fetching`, which takes 4 s. Until then 70 ms of silence sent them to the laptop.

## Fix

A pong says whether a read on its connection waits for a fetch. See [the two starved tests](../starved-mirror-tests.md).

## Test

`a_short_stall_of_a_full_mirror_that_is_fetching_sends_no_read_to_the_publisher` in `crates/client/tests/client/thin_link.rs`.
