# `put --replace` undid a colleague's edit

Area: writes. State: fixed.

## Found by

A tester that played a studio's week from the manual alone.

## How it showed

Two artists fetched a folder. One edited `b.nk` and put it back. The other edited `a.nk`, and put her whole folder with `--replace`, as the error advised. That restored the old `b.nk`, with exit 0. In release 0.7 too.

## Cause

`put` did not know where its folder had come from.

## Fix

It reads [the record that `get` keeps](../a-put-sends-only-edits.md). An unchanged file is not sent, and a changed one replaces only the version that was fetched.

A folder that has no such record, as after `cp -r` or on another device, is still put whole.

## Test

`tests/cli/writes/edits.rs`.
