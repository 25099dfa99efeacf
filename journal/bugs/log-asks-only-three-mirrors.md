# `log` asks only three mirrors

Area: command. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

A share has three mirrors, which are off while the owner publishes two changes of a plate. They come back, and catch up. Every peer is on, and nothing was pruned. A holder's `log` lists neither version, exits with 0, and says that no running peer has them. The publisher has them, and is never asked.

## Cause

From reading release 0.8. `MOST_ANSWERS` in `crates/history/src/asking.rs` is 3, and the publisher comes last. `diff` asks only one peer for writers.

## Fix

None has been tried yet. The rule that a fix must keep:

> `log` says that no running peer has a version only after it has asked them all.

## Test

`scripts/known-bugs/history/log-asks-only-three-mirrors.py` is expected to fail.
