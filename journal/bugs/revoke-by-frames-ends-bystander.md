# Revoking by frames ended a grant of another folder

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

A grant named 200 separate frames of `sh020`. Revoking the same frames of `sh010` ended it, and `access` listed it.

## Cause

`Scope::meets` said yes when two scopes had too many ranges to compare in pairs. That was safe for its first caller, which decides whom a leader's credit waits for. `access` and `revoke --path` took it for the truth.

## Fix

`meets` goes by folder and by sequence, and is exact. With an allowance it refuses, and never guesses. Only the rule for credit still turns that into a yes, in a function of its own.

## Test

`the_largest_scopes_of_different_folders_or_frames_do_not_meet` in `crates/model/tests/scopes.rs`, the comparisons with lists of names there, and
`access_and_routes_find_the_same_file_under_another_pattern_and_nothing_else` in the ledger's tests.

## Cost

`access` and `revoke --path` are refused if one comparison takes 33 million steps. That needs thousands of sequences with one prefix on both sides.
