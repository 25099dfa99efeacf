# rclone keeps renumbered frames

Area: gateway. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

A client has copied a shot from a link, with the guide's rclone. The owner renumbers its frames by one, and sends a new link. The frames have one size, and were written in one second, as uncompressed plates are when they are copied in. rclone's repeat exits with 0, and keeps every old frame. The portal knows that it has sent other bytes at those names.

## Cause

From reading release 0.8. `properties_from` in `crates/portal/src/answer.rs` and `head` in `crates/gateway/src/head.rs` move a date on only if the URL follows.

## Fix

None has been tried yet. The rule that a fix must keep:

> Other bytes get another date.

## Test

`scripts/known-bugs/portal/rclone-keeps-renumbered-frames.py` is expected to fail.
