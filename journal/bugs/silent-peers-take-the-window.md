# Two silent peers took a leaf's whole window

Area: counts. State: fixed.

## Found by

An independent tester of storms, crowds and recovery.

## How it showed

Three of ten mirrors froze in turn, and kept 48, 12 and 4 units. Every read was then refused, beside a majority and seven good mirrors.

## Cause

Waiting reads at one peer could have all of the last 16 units.

## Fix

Fewer than four peers never hold a whole window: the second leaves two units, and the third one. The worst case is 48, 14 and 1, and the leaf goes on with one unit for each refill.
A fourth silent peer still stops it, and is named. Units on a silent peer cannot be taken back without breaking promises 2 and 3.

The cost is that a leaf beside one frozen peer has 14 units for each refill, where it had 16. Three quarters of what is left would have been simpler, but leaves it 12.

The forecast's test bounded notices at 1.1 for each batch, over its warm-up and two more seconds. With the jitter moved by up to 6 µs, the code before this fix gave 1.098 to 1.102, so any change of policy passed or failed by chance.
This one gave 1.1007. The test now bounds the first second at 1.29, and the rest at 1.05, where both versions give 1.042 to 1.046.

## Test

`a_leaf_outlasts_three_peers_that_fall_silent_with_all_that_they_could_get` in `crates/budget/tests/stories/silence.rs`.
