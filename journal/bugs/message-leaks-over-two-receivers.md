# A message leaks if a submission has two receivers

Area: writes. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

Two owners each receive a part of a share. An artist submits one change in each part, with a message about the bids. A vendor holds only `plates`, and its `log` shows that message. A holder is to see a message only if it holds all that the delivery changed.

## Cause

From reading release 0.8. `commit` in `crates/client/src/put/mod.rs` sends the message with each part. `View::message` in `crates/history/src/log.rs` judges one part.

## Fix

None has been tried yet. The rule that a fix must keep:

> A holder learns nothing of a delivery beyond its own paths.

## Test

`scripts/known-bugs/history/message-leaks-over-two-receivers.py` is expected to fail.
