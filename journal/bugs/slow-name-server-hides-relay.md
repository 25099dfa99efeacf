# One dead name server of two hid a relay

Area: network. State: fixed.

## Found by

An independent tester of slow links.

## How it showed

A look-up took 5 s, and `cat` of a peer behind the relay exited 6 after 8.2 s.

## Cause

Legs to a relay had their own look-up, and so missed [the fix for other dials](slow-name-server.md).

## Fix

One function dials every name. The same `cat` took 0.1 s.

## Test

`a_relay_is_dialed_at_what_its_name_last_stood_for` in `crates/wire/tests/tls.rs`.
