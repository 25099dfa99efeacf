# Rot stayed in a mirror's tree after `mirror verify`

## Found by

An independent tester of the operator's tools.

## How it showed

A file of `newest` had wrong bytes, and `mirror verify` exited 0.

## Cause

Equal bytes under another time or mode have a further copy for the tree alone. Only served files were hashed.

## Fix

A verification hashes those copies too, and makes a rotten one again from the served file.

## Cost and limits

The background pass does not read them.

## Test

`a_verification_mends_a_further_copy_of_equal_bytes_in_the_tree` in `tests/cli/mirror_upkeep/own_stores.rs`.
