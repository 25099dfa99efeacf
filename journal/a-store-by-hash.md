# A mirror's store keyed by hash

## The problem

A mirror kept a folder for each version, and each version's record said where that version's files were. A fact about one file, such as rot or a repair, had to be carried to every record that named it.
So the newest, earlier, missed, offered and formerly published versions each had code to find, mend and sweep files. [One lost file stopped the tree](bugs/lost-frame-stops-the-tree.md), and [a prune mapped every path](bugs/prunes-grow-the-mirror.md).

## What was built

- **Objects.** A fetched file is `countdown-objects/ab/HASH`. Its partial download is `HASH.part`, so any version resumes it.
- **One inventory** for each share maps a hash to its copy, stamp and tree of hashes. A file in an adopted folder is an entry with a path. So is a file that the device once shared, which is served at once but counts only when it has been copied in.
- **A record is only a manifest**, and is written once. It used to be written again at each look.
- **One question**, `Mirrored::lacking`, replaces five kinds of check. It remembers whole folders, so a version costs what it changed, and forgets them when the inventory counts a loss.
- **One way in**, `Attempt::bring`, serves every version. `plan.rs` orders the earlier ones.
- **A deletion is pure**: `gc/plan.rs` takes facts and sets of hashes, and names the versions and objects that go.

## Options

These were judged by reading and reasoning. Only the chosen ones were built.

| Question | First design | Built | Why |
|---|---|---|---|
| Where are the trees of hashes? | `HASH.tree` beside each object | In the packs, with an inventory | A second file costs an inode, a sync and an open for each first read. Small files would need one too, for the stamp that shows an edit through `newest/` |
| What do records hold? | Rewritten in the migration | Old ones stay, and reads try both places | The migration needs no commit point |
| How are files moved? | Link, mark, unlink, and a list where there are no links | Enter in the inventory, then rename | It is the same on every disk |
| A disk too full to migrate? | Keep the old sweep | Such files are entries with a path | One sweep. It takes their hashes from the old records |
| One plan or two? | One for fetches and sweeps | Two | A sweep needs a permit and a lock, and publishers run it with no fetching |
| The tree, while a file is lost? | Only what the mirror has of the newest | That, over what was there | Deletions would cost a take-over the old shot before the new one has come |

The price is memory for the inventory, and loading it before a share's first read.

## Lines: the target was missed

Without tests, before and after commit 6df53f6d:

| | Before | After |
|---|---|---|
| `crates/mirror` | 5,797 | 5,674 |
| The library | 8,376 | 8,669 |
| `deep.rs` (moved) and `heap.rs` in `crates/host` | 25 | 141 |
| All | 14,198 | 14,484 |

The guess was that 600 lines would replace 1,900. But the inventory's log takes about 350 and the migration about 200. Most of the rest was never about kinds of version: whose disk this is, restores, limits, permits and the tree.
The crate now has 28 tests that need no process.

## Memory

100,000 files of 8 bytes on tmpfs: the first copy, then eight rounds of one new file and a `prune`. One run each, on a machine far too busy for timing.

| | Peak of the first copy, MiB | After prunes 1 and 8 |
|---|---|---|
| Release 0.5 | 162 | 261, 796 |
| By hash | 277 | 292, 444 |
| By hash, with fixed limits for glibc's heaps | 234 | 247, 381 |
| By hash, with `malloc_trim` every 3 s | 212 | 203, 275 |
| By hash, with both | 163 | 141, 189 |
| By hash, with two heaps for all threads | 112 | 100, 103 |
| As built: both, only after a prune or 16,384 files, and smaller batches | 183 | 142, 171 |

The wrong guess was that smaller marks would be enough, and then that fewer copies of the list would be (290 MiB). Hashing each batch as it arrives made the first copy worse, as each ran on another thread with a heap of its own.
Two heaps show what is really in use. They were not chosen, because the threads of reads would share their locks.

## A wait for some paths

Each `share --path --wait` had every mirror look at all its files, which took over a second with 100,000 on a busy machine.
It now asks the mirror for its own files, and asks for the full look only if one is not there. The gain was not timed.

## What the tests caught

- Folders that had just been fetched were not remembered as whole, so the next version looked at all of them again. A fetch now ends with a look.
- The check before an `unshare` stopped at the first damaged file, so sharing again mended only that one. Its test failed in one of three runs, when the two files were not read side by side. It reads on again.
- The first copy passed its limit of 220 MiB, as above.

## Checks

- The random archive, unchanged: seeds 0 to 99 passed, and none failed. Seeds 4 to 27 ran before the last changes for memory.
- A home written by release 0.5, with a pruned version and three granted ones. The new program was killed before its 1st, 2nd, ... 129th call that changes or syncs a name or file, which was all of them. With the publisher's folder deleted, each restart served every version rightly, passed `mirror verify`, and left no old folder.
- Not run: homes written by older releases, a real power cut, and a million files.
