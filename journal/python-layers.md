# fsspec's caching layers, and guessing at callers

The Python package had come to replace six methods of fsspec's layers for every filesystem, and to search the stack for zarr 2 and pyarrow. That brought four bugs:
[missing keys and old bytes](bugs/shared-cache-loses-keys.md), and [a dataset with no end](bugs/pyarrow-drops-links.md).

## The layers

They catch every exception in `exists`, and record a file before they have it. Only the last option was built.

| Option | Verdict |
|---|---|
| Leave them alone | A refusal passes for absence, and a failed refresh makes an old file current |
| Refuse them | The filesystem below is never told of a layer, and `open_local` needs one |
| Register subclasses under their protocols | It changes them for all filesystems, and misses a class that is imported |
| Wrap their `__init__` | With `target_protocol="countdown"`, that call is what imports the package |
| **Watch the attribute `fs`, and give a layer over Countdown a subclass** | Chosen. No method of fsspec is replaced |

One function now fills the whole-file layers, for `open`, `cat` and `open_many`. It fetches to a working name, renames, and then records the hash, all in one version.
The patches had tried to keep fsspec's order, and to delete the old file at the right moment. There is no such moment.
A layer's `get` turned out to mix versions, and is now passed down.

The subclass uses fsspec's private `_check_file`, `_mapper` and `_metadata`, so the tests run with the oldest and the newest fsspec.

## What is kept on disk

Several processes may share a cache's folder, and anyone may delete it. So no record may be believed apart from the bytes that it describes.

| Layer | Rule |
|---|---|
| Whole files | A copy is synced before it gets its name |
| The same, with `same_names` | A locked note beside the copy says whose it is. It is emptied before the copy is replaced |
| Blocks | One sparse file for a path and a hash, which ends with a checksum for each block. fsspec's list of blocks is not used |

A folder for each path would need no note, but whoever asks for `same_names` looks for the file at the top of the cache. A note of the copy's inode and time would need no lock, but ext4 gives a freed inode out again within one tick.

## The callers

pyarrow and `reference://` are now served by rules that hold for everyone: `find(withdirs=True)` follows links, and `cat_ranges` raises a refusal unless it is told to return it.

zarr 2 is still known by the stack. It calls `cat(path)` and `ls(path)` as any program does, and swallows `OSError`. The manual has promised since the first release that a refusal is one,
and Python matches an exception by its real bases alone. So no one exception can serve both.
