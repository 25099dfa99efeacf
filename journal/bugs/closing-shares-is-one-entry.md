# Ending all of a share's appointments was one entry of the log

Area: grantors. State: fixed.

## Found by

A developer, by reading.

## How it showed

The quota allows a publisher about two million appointments, and its removal ended them all in one entry. Removing an owner of 10,000 shares took 233 ms in the development build.

## Cause

Only revocations and large issues went in slices.

## Fix

An entry ends at most 256, and the leader carries on as it does with a sweep, also after an election or a restore. The grants are revoked at once, and whatever would grant, appoint or publish waits until the share has closed. That holds for `remove`, `unshare`, and sharing an ended share again.

## Test

`crates/ledger/tests/ledger/endings/closing.rs`.

## Tried and dropped

Having the client repeat the command, as it does for roles. An interrupted removal would leave mirrors that can grant themselves copies.

## Cost

`mirror list` may show such mirrors for a moment after the command. Work that grows with one list is left as it was: the shares of one peer for `mirror deny`, and the mirrors of one share for `owners --remove`.
