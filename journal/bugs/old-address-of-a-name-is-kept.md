# A device could keep to the machine that a grantor's name had left

Area: network. State: fixed.

## Found by

An independent tester of the core, by reading. A test then showed it on real sockets.

## How it showed

What a name last stood for is dialed beside its look-up. If the old machine answered first, that connection was kept for good.

## Cause

A wrong address was taken to be harmless, as each dial proves a key. The machine that a home was moved from has the key.

## Fix

A connection to a remembered address ends as soon as the look-up gives other addresses. If the look-up fails, it stays.

## Test

`a_connection_to_what_a_name_last_stood_for_ends_if_the_name_has_moved` in `crates/wire/tests/tls.rs`.

## Tried and dropped

Waiting for the look-up first. A slow name server would again stop the group.

## Cost

A name server that gives other addresses each time costs a second dial.
