# Paused viewer holds links pages

Area: people. State: fixed.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

A link has the frame range `0-999999`. While one viewer pauses in its `?b3sums`, another's page waits 30 s and gets 503.

## Cause

Each listing of that link wants all of its 96 MiB, and the paused text holds 0.2.

## Fix

One listing counts for at most 64 MiB of its link's 96. Two such listings still take turns, and the portal's whole budget is charged in full. Paused viewers hold up that link's pages only once their text passes 32 MiB.

## Test

`crates/portal/src/room.rs`, `a_listing_of_a_wide_frame_range_waits_for_another_but_not_for_a_paused_viewer`.
