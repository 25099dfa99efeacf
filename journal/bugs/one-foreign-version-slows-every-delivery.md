# One version from a second owner slows every delivery

Area: writes. State: open.

## Found by

An independent tester of load and size, on release 0.8.

## How it shows

A show has 50,000 files, a receiver and a mirror. A second owner publishes one small file, once. From then on each `put` of one small file takes time in proportion to the whole show: seconds, where it took a tenth of one. It does not wear off, and sharing the receiver's folder again does not end it.

## Cause

From a profile: `announce` in `crates/publisher/src/announce.rs` calls `check_former_copy` at every version, and that opens every file. The other owner's `serve` also goes over all its files for each offer, in `Holding::record` and `take_in_records`, under the share's lock.

## Fix

None has been tried yet. The rule that a fix must keep:

> A publication's work is in proportion to its change.

## Test

`scripts/known-bugs/limits/one-foreign-version-slows-every-delivery.py` is expected to fail. It is heavy, so CI does not play it.
