# `make` misses a change that another job saw first

Area: mount. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

An artist builds with `make` from a pinned mount. The owner changes the source, and another job on the device reads it. The artist builds once more from the old mount, and then mounts the new version. The source has the date at which the other job saw it, which is before that build. So `make` keeps the output of the old bytes.

## Cause

From reading release 0.8. `date_by` in `crates/mount/src/dates.rs` keeps the date at which any mount first showed the bytes. It ignores that a pinned mount served the old ones later, from the kernel's cache.

## Fix

None has been tried yet. The rule that a fix must keep:

> Other bytes get a date after the last use of the old ones.

## Test

`scripts/known-bugs/readers/make-misses-a-change-that-a-neighbour-saw.py` is expected to fail.
