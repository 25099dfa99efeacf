# `/health` never answered on a peer or relay that started without a majority

Area: serving. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The port accepted, and said nothing for 20 s.

## Cause

It was bound first, and answered only after the process had registered.

## Fix

It answers 503 with the reason while the process waits to register.

## Test

`a_peer_and_a_relay_that_start_without_a_majority_say_so` in `tests/cli/operating.rs`.
