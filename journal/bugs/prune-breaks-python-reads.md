# A `prune` broke Python's open files and walks

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

An open `cache_type` file that had not read yet, and a `walk` under way, raised `UnavailableError` for good.

## Cause

Their requests named the pruned version, and [its refusal said to try later](pinned-gateway-pruned.md).

## Fix

That refusal is now `replaced`. A request that names a hash then goes on in the newest version.

## Test

`test_a_prune_spares_an_open_file_and_tells_a_walk_the_truth` in `python/tests/test_following.py`.
