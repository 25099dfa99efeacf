# Wait blames a healthy source

Area: access. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A holder drops off the network in a download. `revoke --wait` exits 6, names the healthy publisher, and offers `remove PEER --destroyed`. It never names the holder. The manual says that it names a peer that does not answer.

## Cause

A reply that has begun keeps its unit for up to 60 s (`peer/src/session/sending.rs`). `src/commands/revoke.rs`, `Fence::print`, has one advice for all. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/wait-blames-a-healthy-source.py` shows it.
