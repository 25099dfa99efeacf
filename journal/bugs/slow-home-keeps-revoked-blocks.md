# A slow home keeps revoked blocks

Area: reading. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

A mount is reading while its home's disk is slow, and its capability is revoked. The purge runs once, and blocks that were on their way to the disk arrive after it. They stay.

## Cause

From reading release 0.8. `purge_own` in `crates/client/src/pipeline/device_cache.rs` runs once, and does not wait for writes. A late call of `folder` announces the revoked reader again.

## Fix

None has been tried yet. The rule that a fix must keep:

> A block's end does not depend on one process that may be killed, replaced or overtaken.

## Test

`scripts/known-bugs/readers/slow-home-keeps-revoked-blocks.py` is expected to fail. It depends on timing, so a pass does not fail CI.
