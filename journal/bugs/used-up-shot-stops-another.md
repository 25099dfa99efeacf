# One used-up capability stops the update of another's paths

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist has two shots, and has used up the reads of one. `get show --delete --path` of the other exits with 5, though that one has thousands left.

## Cause

An update lists the folders above its paths. Each part of a joint handle pays for its own listing of those, and any refusal fails the whole.

## Fix

`get` opens only the capabilities that have some of its `--path`. Without `--path` it needs them all, and still exits with 5.

## Test

`editing::names::a_used_up_capability_stops_no_update_of_anothers_paths`.
