# One peer's "window held" ended reads that others would serve

Area: reading. State: fixed.

## Found by

An independent tester of the core, with a lying mirror.

## How it showed

525 reads in two runs were refused, while honest mirrors served the same leaf.

## Cause

The client took that refusal for one that no other peer could answer differently. But it rests on one peer's timer, and can be that peer's own trouble.

## Fix

As for "no such name", it stands once a second peer has said it, or no other has answered for 750 ms. A peer that was shown wrong comes after the others.

## Cost

A true refusal takes up to twice as long: about 3 s where a second healthy peer has the path.

## What stays

A lying mirror can still end a read with "exhausted" or "revoked". Asking twice would double the work of every read past a count.

## Test

`a_held_window_takes_the_word_of_two_peers_where_a_second_answers` in `crates/client/tests/client/failover.rs`. The lying build was not played again.
