# A mirror keeps no second tree

## The problem

Beside its objects a mirror kept `newest`, a tree of hard links, for a takeover. Three bugs came from it, and none had a fix that left the tree.

- [A `cp -a` of it joined equal files](bugs/copy-of-a-mirrors-tree-joins-files.md). Separate copies had grown a mirror of 100 equal frames from 2 MiB to 101.
- A mounted tree looks like a copy, so `unshare` [refused every folder on sshfs](bugs/unshare-refuses-a-copy-on-sshfs.md), and still took a view with other times for a copy.

## The rule

A store has objects and manifests. `mirror export` writes separate files and a record from them, with no other device. No ordinary mount of a store looks like the share, so `unshare` no longer compares a folder's files with the stores'. The plan also had it count folders on FUSE mounts. That was built, and [taken back](mirrors-under-test.md).

## What the plan had missed

Each of these came from attacking the plan or from an old test, before anything landed.

| The plan | What was wrong | Taken |
|---|---|---|
| The store holds manifests | It held none: they were in the home's library. The tree was what made a store's disk of use without its home | The store has a second library among its marks. It takes only the changed folders, as the first does. A text list of all names would have cost a whole share for each version, and a log of changes needed a format of its own |
| `unshare` ends every grant first, which stops mounts | A mount serves its cache for about a second after that, and for as long as it is cut off. A small share would hash rightly, and its last copy go | Countdown's mount says that it has one block, and sshfs and bindfs pass that on. Such a folder never counts. The rule for overlays stays |
| A refused `unshare --revoke` has still revoked | That is needless on a disk | Only a folder on some other FUSE mount is hashed again after the revocation |
| Delete the tree's part in pruning | The tree had kept the last whole version while the next was copied, whatever a prune said. Without it, a prune deleted the old copy for a version that could never fit | The prune before a copy spares the latest whole version. Only a full disk takes that, and only if the next would then fit |
| Set the tree aside if it has a file that no object has | An object with no manifest has no name. And a whole tree set aside would hold on to every file for good | A file goes only if some version has its bytes at its path. It first replaces a lost or rotten object. Only the rest is set aside |
| A set-aside store has the tree | It would have had only hashes | The latest version is laid out there. Further names of the same bytes are copies |

## What a program finds

| In the place of `newest` | Verdict |
|---|---|
| A file, or a dangling link, with the advice | `cp -a newest copy` would succeed |
| An empty or unreadable folder | `rsync --delete` by root would empty its destination |
| Nothing, and `where-is-newest.txt` beside it | Taken |

The tree is renamed before it is taken apart, so no program reads half of one.

## Lost files

The tree showed an earlier take of a lost file in silence. An export leaves the file out, names it and exits with 6, unless `--earlier-takes` is given. A mirror of some paths needs `--path`: the home does not know its paths offline, and a stored list would have hidden files that a narrowed mirror still has.

## What is left

- [A true copy on sshfs](bugs/unshare-refuses-a-copy-on-sshfs.md) still needs `--last-copy`, as nothing tells it from [a cache of the share](bugs/unshare-counts-a-cache-of-a-gateway.md).
- The tree was a second name for each object, so deleting `countdown-objects` by hand lost nothing. Now the mirror fetches those files again.

## Cost

The share had 10,000 files of 2 kB, and 100 equal frames of 1 MiB with different times. These are two runs each, in turn, of release 0.7 and of this change's test build. The machine was busy, so only the disk's figure is firm.

| | Release 0.7 | Now |
|---|---|---|
| The mirror's store | 141 MiB | 42 MiB |
| `mirror add` | 5.1 and 3.9 s | 4.9 and 5.2 s |
| `share --path --wait` of one file, three in each run | 0.33 to 0.71 s | 0.42 to 0.75 s |
| The files back | `rsync -aS` in 1.0 and 0.7 s | `mirror export` in 2.0 and 1.9 s |

An export also hashes and syncs every file, which `rsync` does not. Each version now costs the mirror the syncs of a second manifest, in place of the tree's.
