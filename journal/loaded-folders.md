# The folders that a peer keeps in memory

## The problem

A version owned the folders that it had loaded, and the only way to free any was to drop every version. Reads that were under way kept theirs, so the limit multiplied memory in place of bounding it.

## Options

| Option | Why not, or why |
|---|---|
| Drop only other versions | Sixteen versions of one folder still take sixteen copies, and one large version cannot be trimmed |
| A weighted cache from a library | It drops an item that is in use, or larger than its capacity, and the next read then loads a second copy |
| Load only the chunk that has a name | A proof needs the hash tree over all rows, which is not stored. That is a new format |
| **One table of folders, by their place on disk** | Chosen |

## The choice

A request takes each folder from the table, and holds it until it has answered. Versions name an unchanged folder by the same place, so they share it.
Past 320 MiB, the idle folders that were used longest ago go. The largest does not count, so that a folder which passes the limit alone is loaded once.
Folders of some thousands of rows are loaded one at a time. While folders in use take twice the limit, a read that needs another large one is refused as unavailable.

## Cost

A read that needs its file's entry now takes a shared lock for each folder on its path. That was not measured. A read of an open file whose entry the holder knows takes none.
Readers of several different large folders that do not fit together wait for reloads.
