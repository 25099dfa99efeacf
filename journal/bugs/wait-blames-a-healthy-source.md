# Wait blames a healthy source

Area: access. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A holder drops off the network in a download. `revoke --wait` exits 6, names the healthy publisher, and offers `remove PEER --destroyed`. It never names the holder. The manual says that it names a peer that does not answer.

## Cause

A reply that has begun keeps its unit for up to 60 s (`peer/src/session/sending.rs`). `src/commands/revoke.rs`, `Fence::print`, has one advice for all.

## Fix

A wait that ends with units out probes the peers that hold them, as `status` does. For those that answer, it says that they wait for the revoked holder, and for how long. It offers `--destroyed` only for the others.

The wait itself is no shorter. Cutting the connection would end it, but would also fail that device's reads under its other capabilities.

## Test

`a_wait_offers_to_write_off_only_a_peer_that_does_not_answer`, in `tests/cli/receipts/blame.rs`.
