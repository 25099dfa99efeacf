# A lying peer can shorten a listing that takes the last unit

Area: reading. State: open.

## Found by

It was left when [a grantor became the witness of missing names](../proving-absence.md#what-is-left).

## How it shows

A capability covers part of a folder, such as a range of frames, and its listing takes the last unit. A peer that runs a changed program leaves out a frame, and the listing is believed. Nothing can be read at that point. But the listing is cached, so it stays short after a top-up.

## Cause

A peer answers only while it holds a unit, even where the answer is free. The client lets the listing pass once the grantors say that no unit is left.

## Why it stays

| Option | Why not |
|---|---|
| Refuse that listing | An honest listing would take its unit and give nothing |
| Leave it out of the cache | A second `ls` would be refused, though the first has paid for it |
| Answer with no unit | A peer learns of a revocation through its units, so a revoked holder could go on asking |
| Send the grantor's count with the last page | The right design. It changes the reply of every partial listing, and was not built |

## Test

`the_only_peer_cannot_hide_a_frame_from_a_listing_that_takes_the_last_unit` in `crates/client/tests/client/listings.rs` is expected to fail.
