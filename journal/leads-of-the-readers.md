# What became of the leads on readers

These had no script. "Run" means on the real programs. The others were judged by reading, or have the test that is named in their file.

| Lead | Result |
|---|---|
| Python's `get` succeeds with a link out of the capability | Run, and [mended](bugs/small-wrong-answers-of-python.md) |
| A program's own `TimeoutError` is taken for a broken gateway | Run, and mended there too |
| `fs.modified` of the top folder says that the share keeps no times | Run, and mended there too |
| After a read under a clock that was ahead, every change on a mount has one date | Shown by a unit test, and mended: each late date of a name is later than its last. They stay in the future until the clock is there, so `make` does too much |
| A leader's clock that was ahead keeps a share's dates ahead | They must never fall, and they stand in only where a version keeps no times. No change. Not run, as it takes setting a machine's clock |
| `get` fails at a hard limit of 256 open files | Run: 1,505 files arrived. At 64 it blamed the peers, which [is mended](bugs/few-descriptors-blame-peers.md) |
| `get --watch --delete` leaves one of the hard links `a` and `A` | Run with five such renames and deletions. The copy was true each time |
| Folders that are named like working files are not deleted | Run. They were |
| The inode of a hard-linked file moves between versions | Run over four versions. It did not |
| A plain `get` leaves the working files of a file that has changed since | Run, and they stay. Another download may resume from them, so they go with `--delete` or when the disk lacks room |
| `glob("*/latest/*")` does not follow the link | Run. A pattern follows a link only before its first wildcard, and gives later links as links. No change |
| `fsspec.generic.rsync` hides a refusal | Run. [No fix](bugs/fsspec-helpers-hide-refusal.md) |
| Idle open files, a renewed loan, a hard-linked file's mode, the library's `download` and `Existing::Replace`, a recursive `get` of two versions | Mended earlier: [files](bugs/idle-files-block-reads.md), [loan](bugs/renewed-loan-stays-live.md), [mode](bugs/small-wrong-answers-of-get.md), [library](bugs/library-download-differs.md), [versions](one-version-for-a-call.md) |
| A follower is stale while its grantor is silent | It [asks a majority every second](silence-is-not-news.md). Run with each grantor paused in turn: a mount showed a new file after 1.0, 0.0 and 0.0 s |
| `make` misses a change if the mount's record is deleted, or an edit is made while a rule runs | The first was run, and it does. No fix: only that record knows what was shown, and a local disk misses the second too |
| ffmpeg without `-xerror` exits 0 at a refusal | Run, and it does. No fix: it [ignores every failure](gateway-and-ffmpeg.md) that HTTP has |
| A read is charged twice if its reply is lost, and `--passes` pays for more than its passes | The second was run: `--passes 1` of ten small files gave 21 units, and two copies. A peer cannot know that a reply was lost, and the margin is what pays for one such failure |
| Under fsspec's layers, ranges, `same_names`, threads, two layers and pickling | Run, and [mended](bugs/layers-give-other-bytes.md) |
| Deleting working files or the cache midway | Run. Both gave wrong bytes, and are mended: [`get`](bugs/get-names-anothers-working-file.md), [the gateway](bugs/deleted-cache-joins-versions.md) |
| After its destination is moved, `get` applies no new executable bit or time | Run. It says so, and `--adopt` applies them. No change: to move a copy is also how a user takes its files over, and a record that followed it would let `--delete` take those |
| `mount` fails without `/proc` | Run. It [now says why](bugs/mount-without-proc.md) |
| A mount by a user other than root | Tried. `/dev/fuse` was root's alone on that machine, and the mount exited 1 with that reason. So such a mount has still never run |
| `get --delete` deletes in a folder that is served as another share | Run, and [mended](bugs/get-deletes-in-another-share.md) |
| DuckDB fails on Parquet | Run. It can also give wrong sums, [by its own fault](bugs/duckdb-races-seek-and-read.md) |
| Python's `get` syncs nothing | True, and [mended](bugs/python-get-names-unsynced-file.md) |
| `get --delete` deletes the files of an unshared share whose name was used again | Run. It did so only under a new capability, and left the user's file. No change: sharing again makes the next version of the same share |
| A gateway's client that closes its sending half gets no reply | Run: 73 of 120 got no byte, and the others all. No change: that close is also how a reader that has left is known, and stops its spending |
| `cache/newest` keeps a file for each following capability | It is [the cost of a fix](bugs/r17-revoked-opens-later-version.md) |
| An open file that has changed raises `ReplacedError` in a worker, though a mirror has its bytes | A tester ran it. No change: a gateway serves only versions that it has heard of as the newest, and the worker's is new. The manual now says so, and `delegate(pin=True)` avoids it |
| NFS and SMB | Not tried |

## The three checks

Each was run against release 0.4, and failed there.

| Check | At 0.4 |
|---|---|
| `copies::random` | A file of the user's was lost |
| `python/tests/test_every_way.py` | 7 of the 11 cases that were run failed |
| `outputs` | 6 of its 7 tests failed. The other is of a later bug |

`outputs` left out `join`, `remove`, `renew`, `mirror allow` and `deny`, and the logs of a gateway, a mount and a watching `get`. It has them now.
It also has `up`, `demo`, `relay`, `mount`, `unmount`, `mirror adopt` and every `grantor` command, which found [one wrong exit code](bugs/grantor-keys-fails-under-head.md).
