# Idle peers lock readers out

Area: grantors. State: open.

## Found by

An independent tester of the grantors at their limits, on release 0.8.

## How it shows

Grantors that are nearly full refuse every reader for good, and close no idle connection. The grantors may open 512 files. By docs/limits.md each then takes 425 connections, and a full one closes the connection that has been idle longest. 400 peers run `serve`, and do nothing. From then on a reader gets exit 6, and `status` says that the grantors have no majority, while a revocation is acknowledged at once.

## Cause

From reading release 0.8. `HandshakeLimiter::admit` (`crates/wire/src/tls/limiter.rs`) turns readers away once seven eighths of the files are open. `Occupancy::admit` (`crates/grantor/src/occupancy.rs`) closes an idle connection only for a caller that got past that, and only at five sixths. Neither allows for the grantor's own 73 or so files. `status` takes "too many callers" for no majority.

## Fix

None has been tried yet. The rule that a fix must keep:

> A full grantor closes the longest idle connection before it refuses a caller.

## Test

`scripts/known-bugs/grantors/idle-peers-lock-readers-out.py` is expected to fail. It is heavy, so CI does not play it.
