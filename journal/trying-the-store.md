# Trying the store by hash

A tester who wrote neither tried [the store by hash](a-store-by-hash.md) and [changed pieces](changed-pieces.md) on real processes.
Each trial ran once, on tmpfs, on a machine too busy for timing. Copies were compared by hash, time, executable bit and link target.

## Finds

| Bug | In release 0.5 | Now |
|---|---|---|
| [A rotten copy was confirmed as a new file](bugs/rotten-copy-confirms-a-new-file.md) | No | Mended |
| [An edit of one adopted file withdrew the files equal to it](bugs/adopted-edit-withdraws-equal-files.md) | No | Mended |
| [One file that no mirror has ends a whole download](bugs/lost-file-ends-the-download.md) | Yes | Fixed later |

Both new bugs come from one copy standing for many names. Running the same trial on both releases showed them.

Smaller things, left as they are:

- A file that is deleted or replaced in `newest/` stays so when a version changes only other folders. Repeating `share --wait`, or `mirror verify`, mends it. Release 0.5 mended the deletion sooner.
- Shared files with names like `.nfs0123456789abcdef01` stay in the old version's folder, and are served from there.
- While a file of the newest version is lost, `prune --last-copy` exits with 6.

## What held

The upgrades began with homes that release 0.5 wrote: four versions, one pruned and three granted, with renames, odd names, and equal files under other times and modes. The publisher's folder was then deleted.

| Trial | Result |
|---|---|
| An upgrade: plain, with an adopted folder, with no free block, with 8 free inodes, with the home copied without its times, with the store's disk away, or after a dismissal | Every granted version came back right |
| An upgrade with a partial copy | The granted versions were right. `prune` refused to take the last copy |
| 8 kills while 5,000 files migrated | All four versions and the tree were right |
| A take-over from `newest/` after the upgrade | Both mirrors served all versions |
| The inventory deleted, and then the objects | Nothing was lost, and then only the files that the tree did not have |
| `prune` and `unshare` with the publisher's folder gone, also on a narrowed mirror | No granted file went |
| 28 edits, moves and deletions in the tree, 13 of them with the publisher off | `mirror verify` mended each |
| Rot in every object and twin of one mirror | Mended from the other |
| Two mirrors with rot at different places in one file, and no publisher | Both were mended. Release 0.5 mended neither |
| A changed file of 40 MiB on a disk of 60 MiB | The old take stayed until `prune` |
| 32 random changes of a large file: bytes, growth, shrinking, holes and insertions. Old copies were edited, cut short or rotten, and `get` or the mirror was killed | All were right. `get` refused to replace a changed copy until `--replace`. Each fitted a grant of one pass |
| `get --watch` beside an on-demand mirror, with 9 changes of one byte in 40 MiB | Right, for 2 or 3 MiB each |

Not tried: a power cut, exFAT, NFS, homes of release 0.4, and a million files. An old store with one good and one rotten copy of the same bytes could not be set up, as release 0.5 kept only one.

## The changed tests, read again

| Test | Verdict |
|---|---|
| `a_mirror_keeps_a_true_tree_and_fetches_no_bytes_twice` | Weaker: it counted objects, and a second fetch makes no new name. It now compares their inodes |
| `whoever_gets_a_lost_shares_name_and_number_is_not_served_its_files` | Weaker: it looked only for a mark. It now also looks for the bytes |
| `a_mirror_copies_no_missed_version_that_nobody_can_read` | Weaker: it no longer listed the store. It does again |
| `old_store_behind_a_link` | Weaker, and not restored: it has no pruned version's folder. A trial above had one behind a link, and passed |
| `content/versions.rs` | Its rules changed with the design. It no longer asserts that a narrowed mirror refuses bytes that it still has |
| `full_disk.rs` | As strict. Only the way to make the check fail changed |
| The others, in which only a file's place changed | As strict |

## After the fixes

Both new tests failed on the program without them. Of 271 other tests of mirrors, pruning and damage, one failed at a load of about 200 on 32 cores:
`a_read_does_not_wait_for_a_mirrors_own_copy_once_that_has_lost_the_publisher`. Its reads were right, but the cut-off mirror had fetched nothing on demand.
The cause is not known. It passed three times each with and without the fixes.
