# An upgrade from an unreleased build cuts the receiver's log short

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A receiver takes deliveries under a build from 31bb8f0e until 75ce77c9, and is then upgraded. It forgets whose files those are. Each retake exits with 2.

It breaks W6. It showed in a true upgrade from cfd53881. The script adds that build's line to the log instead.

In release 0.6 too: no, and an upgrade from 0.6 works.

## Cause

75ce77c9 removed `Entry::Announcing`. `Log::open` stops at the first line that it cannot parse, so every later entry is dropped, unsettled notes too.

## Fix

`Log::open` leaves out only the lines that it cannot read. Each entry states a fact by itself, so the later ones still hold. What an unreadable line said is lost, with no message.

Refusing such a log was weighed. A power cut can leave a hole before whole lines, and the receiver would then need a repair by hand.

## Test

`an_unreadable_line_hides_no_later_entry` in `crates/receiver/src/log.rs`.
