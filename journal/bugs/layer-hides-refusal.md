# Under a caching layer of fsspec, a refusal looked like absence

Area: python. State: fixed.

## Found by

An independent tester of the clients. The tester's script was lost, so it was reproduced from a summary.

## How it showed

With the count used up, `exists` under `filecache::`, `simplecache::` or `blockcache::` said False. `cat` returned the refusal in its result, where a mapping takes it for a missing key.

## Cause

The layers do not pass these calls down. They use fsspec's defaults, and `exists` catches every exception.

## Fix

No exception can get past a bare `except`, so a layer over Countdown [becomes a subclass](../python-layers.md) that passes these calls down.

## Test

`test_a_caching_layer_takes_no_refusal_for_absence` in `python/tests/test_libraries.py`.

## Tried and dropped

Finding the filesystem below through `vars(layer)` found nothing, since a layer passes even `__dict__` down.
