# The library on disk

The flat image of a version was replaced: see [true copies and cheap versions](true-copies.md).

A peer with 1 M files, or one of 100 GB, must give its first read within 50 ms and stay within 500 MiB. It must be able
to say that a read would wait for the disk, and never send a wrong byte, whichever of its files is damaged. `share`
and `serve` are different processes. The layout is at the top of `crates/content/src/library/layout.rs`.

The alternatives below were rejected by argument, not built.

## The manifest is searched where it lies

Parsing at start costs time in proportion to the share. So a version is one flat image of fixed-size records, breadth
first and sorted, with all its hashes. A memory map would be the obvious way to read it, but a page fault cannot
answer "would block", a truncated file is a signal, and a flipped bit in a name would turn into "no such file". It is
loaded instead in checksummed pages of 16 KiB as they are touched. Past 320 MiB in a process, all pages are dropped and
loaded again on demand.

## Trees are packed, in tiers

One file holds the trees of everything that one run hashed, so there is one sync for them all and nothing for a file of
16 KiB or less. Stored level by level, a proof in 100 GB would take a read for each of 23 levels. In tiles of six levels
it takes four for each edge. Trees carry no checksum: the peer folds every proof up to the file's hash before sending,
which catches damage to the tree and to the file alike.

## Withdrawal is a note on disk

A set in the serving process's memory would hide it from `status`, and from `share`, which skips files whose inode,
size and times are unchanged. Rot changes none of those, so without the note a damaged file or tree would never be
hashed again. An open descriptor would keep serving a deleted file, so each read also checks the link count and size.

## A root opens nothing until it is bound

Any member can publish a share of their own that names someone else's root, and appoint that root's peer. Versions are
therefore found by share id and root, and the id is bound only after the group has accepted the publication. The same
goes for the fallback from an old version to the newest one's copy: it follows the binding, not the name.

## Wrong guess

The first layout had one folder for each version. A mirror needs several: the copy that it already had, what it holds of
the version before, and what it fetched. Each file's record now names its own folder, and adopting adds up.

## Figures

From `crates/content/examples/measure.rs`, single runs on a 32-core AMD EPYC with ext4, at a load average of 33 to 56.
"Cold" means that the library's own files were dropped from the guest's page cache; the shared files were not.

| | 1 M files of 100 bytes | One sparse file of 100 GB, on tmpfs |
|---|---|---|
| Share | 6.1 s, 464 MiB at peak | 1.5 s, 24 MiB |
| Share again, unchanged | 3.2 s, nothing hashed | not run |
| Library on disk | 155 MiB | 379 MiB |
| Open and first read, cold | 3.9 ms, 3.4 MiB | 2.5 ms, 2.9 MiB |
| Serving process at peak | 188 MiB, after listing and reading every file | 4.7 MiB, after 100,000 reads |
| Median read of up to 4 KiB | 26 µs if the file is not open, 4.9 µs if it is | 33 µs |

On a full disk (a tmpfs of 1 MiB) sharing failed naming the pack, left no partial file, and succeeded once there was room.

## Left for later

- Old versions and their packs are never deleted.
- At most 4,096 files stay open in a process, and opening one takes a trip to a blocking thread. With a long tail of
  files that will show; `RESOLVE_CACHED` would avoid it.
- File systems that reject `RWF_NOWAIT` send every read to a blocking thread. Only tmpfs is exempted.
- A mirror reuses an older copy only at the same path, so a renamed file is fetched again.
