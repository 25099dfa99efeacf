# Rot stayed in a mirror's tree

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A file of `newest` had wrong bytes, and `mirror verify` exited 0. After a first fix, the background pass still missed it.

## Cause

Equal bytes under another time or mode have a further copy for the tree alone. So has every file on a disk that allows no hard link. Only served files were hashed.

## Fix

A verification hashes both kinds too, and makes a rotten one again from the served file. The background pass reads them, and asks for a verification if it finds one.

## Cost and limits

Both look at every name in the tree.

## Test

`a_verification_mends_a_further_copy_of_equal_bytes_in_the_tree` and `the_background_pass_mends_a_further_copy_and_one_that_stands_in_for_a_link` in `tests/cli/mirror_upkeep/own_stores.rs`.
