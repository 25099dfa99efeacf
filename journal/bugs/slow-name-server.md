# One dead name server of two stopped a group that was founded with DNS names

Area: network. State: fixed.

## Found by

An independent reviewer of the code.

## How it showed

Names resolved after 5 s, and every command exited 6 with "no majority".

## Cause

Each dial looked the name up, gave up after 3 s, and threw the answer away.

## Fix

A look-up outlives its dial, and is shared. What a name last stood for is kept in the home, and dialed beside the look-up. Such a connection [ends if the name has moved](old-address-of-a-name-is-kept.md).

## Test

`the_next_process_dials_what_a_name_last_stood_for_beside_its_look_up` in `crates/wire/tests/tls.rs`.
