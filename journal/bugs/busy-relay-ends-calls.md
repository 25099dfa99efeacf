# A busy relay ended calls whose bytes flowed

Area: network. State: fixed.

## Found by

An independent tester of serving.

## How it showed

Of 40 jobs that read through `relay --mbit-s 10`, about half ended with "no serving peer is reachable", and their sockets had timed out.

## Cause

A device's leg was closed after 10 s without progress, and Linux counts a closed window as none. The relay's buffer of 768 KiB took longer than that to drain far enough to open it.

## Fix

Only the relay keeps the 10 s, as only it sees whether bytes leave. It closes both legs when they do not. A device's leg gets 10 minutes.

The cost: a peer whose relay vanishes keeps the units of the replies that had begun for up to 60 s, in place of 10. That limit is the session's own, and it still ends a connection that cannot take one reply in a minute, relayed or not.

## Test

`tests/cli/relays.rs`, `a_busy_relay_ends_no_call_whose_bytes_flow`.
