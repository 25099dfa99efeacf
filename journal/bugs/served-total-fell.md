# A peer's served total could fall

Area: counts. State: fixed.

## Found by

Two scenarios on an overloaded machine, where the lab overflowed as it subtracted two lines of `serve --stats`.

## Cause

A reply is counted before it leaves. A slow socket withdraws replies that have not begun, and took them off the count. Monitors take such a drop for a restart. No unit was miscounted.
This is from reading the code, where nothing else lowers that count.

## Fix

The total that is shown stands still until later replies have made up for those.

## Test

`the_total_never_falls_and_counts_a_withdrawn_reply_once`, in `crates/peer/src/served.rs`.
