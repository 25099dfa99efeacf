# Refusing a take takes minutes

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

The owner deletes a take of 2,000 frames, and a job delivers it anew. The first delivery took 2 s. The refusal takes 140 s.

## Cause

`receiver/src/publishing.rs`, `run`, halves a refused version down to single paths. That is two publications for each file. This comes from reading the code.

## Fix

A refused publication names every path that it blames. Those are taken back together, and the rest is published. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/load.rs`, `a_take_that_the_share_refuses_is_refused_at_once_and_holds_back_no_other_delivery`.

That test failed once in CI. The owner's deletion came before the second owner had copied the take, so `grant` of the whole share was rightly refused. The test now grants just the file that it reads back.
