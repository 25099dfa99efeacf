# A read's last chance put off its refusal past 10 s

Area: reading. State: fixed.

## Found by

The simulation, in seed 598 of 3,200. It came with [the fix for a hung mirror](hung-mirror-fails-every-get.md), and was never released.

## How it showed

Peers turned a read away for want of a majority. It was refused after 10.36 s, where the manual allows 10.

## Cause

That fix gave every read with a second peer 8 s after its lane's last progress, in place of 5. The three extra seconds are for a read that has lost its time at a peer that hangs. This read had not.

## Fix

A read that no peer will take, and that was never overdue, ends after 5 s as before. The seed then passed. A read that does wait at a hung peer can still pass 10 s in all, if its lane made progress late.

## Test

`only_a_read_that_waits_at_a_peer_or_was_overdue_has_a_last_chance` in `crates/scheduler/src/progress.rs`. It tests the rule alone, and no story plays the history.
