# fsspec's layers gave other bytes than were asked for

Area: python. State: fixed.

## Found by

An independent tester of the clients left leads. The last four rows were found while trying those.

## How it showed

The same was tried over fsspec's local filesystem, with fsspec 2024.12 and 2026.9.

| Over Countdown | Over the local filesystem |
|---|---|
| `cat(start=, end=)` gave the whole file under `filecache::` and `simplecache::` | The same |
| With `same_names=True`, `a/f` gave the bytes of `b/f` | The same under those two |
| Threads on `blockcache::` raised `KeyError` | Other errors, under `filecache::` too |
| `find` raised `TypeError` under two layers | It works |
| A layer's class could not be pickled | It can |
| `cat_ranges` did not raise a refusal as the filesystem's does | Not tried |
| `blockcache::` gave wrong bytes once its file of blocks was deleted | Not tried |
| So did the other two in a folder that `blockcache::` had used | Not tried |
| A cache that was deleted during a read made the file count as missing | Not tried |

## Cause

The subclass had kept fsspec's rules: a name in the cache stands for its path, and a list of blocks is believed apart from the file that holds them.
A layer looks names up in the `__dict__` of what is below it. A second layer answers that with Countdown's class, so `find` came unbound. The subclass had no name that could be imported.

## Fix

Every read under a layer passes one function, in one version, and [its bytes vouch for themselves](../python-layers.md#what-is-kept-on-disk). Nothing of fsspec is replaced.

The cost: a sync for each whole file that is cached, and a checksum for each block. `blockcache::` asks for a file's `info` at each `open`, which can cost a unit even if it has every block.
In return it serves following capabilities, which it had refused.

## Test

`python/tests/test_layers.py`, of which 40 cases of 51 failed before, and the new ways in `test_every_way.py`. That file's test of the refusal now uses `cache_type="mmap"` with a `location`, which still keeps blocks by path.
