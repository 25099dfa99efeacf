# Listings pass a gateway's bound on memory

Area: gateway. State: open.

## Found by

A [second independent tester of the clients and connectors](../testers-after-0-8.md), on release 0.8.

## How it shows

Forty tools list one folder of 50,000 frames at a gateway that has 32 MiB of cache, and are slow to take the reply. Each reply is built whole, and is counted against no bound. The gateway takes over ten times its cache.

## Cause

From reading release 0.8. `list` in `crates/gateway/src/listing.rs` builds each reply whole, on the runtime's thread. It takes no loan from the cache, and drops its permit before the body is sent.

## Fix

None has been tried yet. The rule that a fix must keep:

> All that a process keeps is counted against a bound.

## Test

`scripts/known-bugs/limits/listings-pass-the-gateways-memory.py` is expected to fail.
