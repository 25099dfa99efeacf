# A removal that failed can undo another device's later addition

Area: access. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

Only in a test, which sends the removal of an owner with an old floor. Another owner has added that device since, and the leader applies the removal all the same.

## Cause

A command can [arrive after its sender has ended](../commands-that-arrive-late.md). An ending yields only to its own device's later addition.

## Fix

In part. An ending now yields to another device's later addition, but only once. The leader notes the request that it turned away, and lets its next copy pass whatever was added since. So a sender that has ended changes nothing, and an owner that adds itself in a loop costs its remover one round trip.

The leader notes at most 4,096 such requests. Past that, endings yield to no other device, so a flood holds none off.

What is left: that second copy can be late too. It takes one addition before it is sent, another before it arrives, and a sender that ends in between. A bound on yielding always leaves a last copy, and with no bound a removal can be held off for ever. The doubt ends access.

## Cost

One more round trip for an ending, if its device has not heard of another device's addition of that very role.

## Why the rest has no fix

A sender that has ended sends the same last message as one that still waits for its answer. If the leader always yields, an owner that keeps adding itself can never be removed. If it ever does not, that copy can be the late one. Only a clock could tell them apart, and of the two errors this one ends access.

## A second reading

It is not impossible. An ending could always yield to a third device, and only once to the device that it removes. But two owners could then hold off each other's removal, and with it the end of their grants. Agreed that the present error is the safer one.

## Test

`a_late_removal_undoes_no_later_addition_by_another_device` in `crates/grantor/tests/group/late.rs`, and `an_ending_yields_once_to_a_device_that_keeps_adding` in `office/fences.rs`. `nor_does_one_that_has_yielded_before` is expected to fail.
