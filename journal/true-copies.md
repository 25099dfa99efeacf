# True copies, and versions that cost what changed

A week of use as a studio showed two faults of the format. A version had no links, times, modes or spellings, so a USD shot opened
without its hero. And each version was one image with its own secret: ten one-file publishes of 300,000 files grew the library from 51 to 518 MB.
Only the chosen designs were built. The others were rejected by argument.

## Old roots without a second format

A row without attributes hashes as it did, and a folder carries its key whether that was derived from a version or from its rows.
So an old version is a new one that says less. Proofs, listings and mirrors have one code path, and only a loader knows the old file.
Converting that file at the first read would have taken seconds and free disk.

| Question | Chosen | Rejected |
|---|---|---|
| A folder's key | A keyed hash of its path and rows. Unchanged folders keep their hashes, and a changed one gets all new salts | One secret for the share: whoever once saw a folder could test guesses at its later states |
| A folder's time | Hashed with its summary, so the top folder has one too, and path proofs do not grow | In its parent's leaf: every read would carry the times of all folders on the way |
| Spelling | The leaf hashes the name as spelled; order and look-up use NFC | Spelled paths everywhere: scopes in the ledger are NFC |
| Hard links | One flag. Equal entries that have it are one file. That proved [unsound](no-hard-links-in-copies.md) | An inode number: it changes on a restore, and tells holders more |
| Holes | Their total, so that a download knows not to reserve the size | A map of extents: unbounded, and the zeros say the same |

## Links

A target may have `..` only at its start, and no more than its folder is deep. Those steps go through real folders, so by induction no chain
leaves the share. That can be checked on one entry, which matters because a holder sees only some. Resolving at the owner's would allow `a/../b`,
but a holder could not check it. A listing with any other link does not verify.

The peer names the link and the holder follows it, so there is no second scope check to get wrong.

## Storage

| Option | For one new file in a folder of 1,000 | Why not |
|---|---|---|
| A file for each folder, with its hashes | About 160 KB | Over the goal of 100 KB, and a sync for each folder |
| A chain of differences | Bytes | Opening a version gets slower with each one |
| **Chunks of rows, cut by name, in one pack a run** | Some KB | Kept |

Every hash in a changed folder changes, so hashes are not stored. They are computed when a folder is first proven, which makes the first read
in a very large folder slower. Damage to a shared chunk now hurts every version that has it, and sharing again repairs only the newest.

A manifest goes to mirrors in preorder. A mirror that has a subfolder already knows how long its encoding is, and skips that many bytes,
so the request did not change.

Deleting a version marks what the others use, and punches holes in the packs. Nothing moves, so a kill cannot hurt another version.

## A mirror's tree

Serving from one tree that is updated in place would take old versions' files from under their readers, and leave a mix if the owner is lost
in mid-copy. So fetched files stay where they landed, and the tree is hard links to them, changed only when a version is whole.
A link changes a file's status time, so the stamp of a fetched file leaves that out.

The first build reused bytes from any older version if their stamp was unchanged. A test of rot then failed: the damaged copy was dropped
from the newest version, and taken back from the one before. Such bytes are now hashed again.

A mirror of one shot first loaded the whole manifest for each version, several times: 8 s and 2.1 GB for a million files. Folders that it neither
serves nor needs to change now stay in the library, which made that 0.2 to 1.4 s and 380 MB, the first copy included.

## Figures

Release builds on a busy machine, so the times are rough. The show is 1,000 folders of 1,000 files, from `crates/content/examples/measure.rs`.

| | Before | After |
|---|---|---|
| Library for the first version | 155 MiB | 87 MiB |
| Share; share again | 4.0 s; 2.1 s | 3.6 s; 1.4 s |
| Open and first read | 0.8, 1.7 ms | 3.6, 3.7 ms; 25 ms in a version of the old format |
| Median first read of each file, side by side | 27.5, 25.8, 28.8 µs | 24.2, 26.7, 27.5 µs |
| Listing all of it | 0.8, 0.9 s | 1.2, 2.1 s |
| Serving process, after touching every folder | 188 MiB | 297 MiB |
| 50,000 files of 1 KB: `get` | 7.6, 8.1 s | 8.6, 8.4 s |
| `mirror add` | 8.8, 10.1 s | 25.5, 13.2 s |
| One more file, with `share --wait` | 0.95, 0.98 s | 1.9, 1.9 s |
| That mirror's peak memory | 125 MB | 227, 266 MB |

A mirror of a whole share got slower: it looks at every file for each version, as before, and now at its tree too.
That and the memory were [mended later](living-copies.md).
