# A folder records what it has seen

This replaces [bases](bases.md).

## The problem

At 80544e2a seven scripts lost work or refused ordinary work. A second task of a shot deleted the first one's frames, and a stale copy or a restored backup undid later fixes, all with exit 0.
They had one cause. The home inferred what a folder had seen from inodes, times of birth, files' dates and five kinds of base, and each mend had added a case, until the manual needed a table of twelve.
No inference can work: a folder that is restored with `rsync` keeps its inode, and a copy made yesterday looks like one made today.

## The rule

The folder holds a record of each path's content as it last published or fetched it. `share` compares folder, record and newest version, and publishes the folder's difference from its record, laid over the newest version.
`crates/content/src/base/rule.rs` has it, with no I/O. Its core is one `match` of seven arms.

So publications of different paths commute, and one that loses the ledger's race is made again on the winner. Eight owners that published their own shots at once had seven refusals, and now have none. Nor had 24, in one run.

## Must the share record each path's last change?

Contents alone pass six of the seven scripts. They cannot pass the last, where a file is copied by hand and its owner then deletes it and prunes. The folder, its record and the newest version are then just as if the file were new. The same goes for an edit from A to B and back.
The first two options were built. The others were only worked through.

| Option | Why or why not |
|---|---|
| Contents alone | A withdrawn bid comes back with exit 0, which release 0.5 mostly caught |
| **That, and traces of replaced files in the ledger** | Chosen. A change is wrong only if it brings back the very bytes that were replaced, so 8 bytes of hash for each are enough. Only owners can ask, a `prune` leaves them, and they need no peer to be up |
| A version number in each row of the tree, and rows for deleted names | Every holder that lists a folder would see deleted names, or proofs of whole listings would need a new tree. It would also refuse an edit that rests on the right bytes |
| A hidden file in each version | Every reader, mirror and count would have to hide it, and a publisher would need a peer to read it |
| Searching earlier versions, as before | 315 lines, a capability for each version, and dates wherever one was pruned |
| Every path's last change in the ledger | A million rows for each share, on every grantor |

The traces are bounded for each device, at 65,536. A bound for each share was the first idea, but a member may own 10,000 shares. One publication leaves at most 4,096, deleted files first, which bounds the leader's time for the entry.
One trace is enough to refuse a copy of a whole deleted shot.

The first rule for traces spared a device its own. A test's author showed that a sole owner's restored backup then brings a deleted file back. The second kept one version number for the whole folder, and the same author passed it by sharing another path first.
Now each path's row has the number of the version at which `share` wrote it, and a deleted path keeps its row for 65,536 versions. Only the same device's replacements count as seen, because `rsync` without `--delete` brings another owner's record and leaves the withdrawn file.
Rows first got a number only where the folder had changed the path. A new copy was then refused the deletion of any file that had ever been put back.

## The record's form

| Option | Why or why not |
|---|---|
| A root, with the tree in the library | It does not travel to another device, and no `prune` could know which copies exist |
| One flat file | A watch would rewrite all of it twice a second |
| A log that is appended to | Each `share --path` reads all of it, and a backup made of hard links would change with the original |
| A file for each folder | As many syncs as folders, and a flat folder of a million files is one file again |
| **Sorted chunks of up to 4,096 paths, named by their hashes, and a head** | Chosen. A change reads and writes the chunks around it. Files are only replaced, so hard links and `rsync` without `--delete` leave a whole record |

The head names the version that equals the record, if one does. A sole owner's run then need not read the newest version, and can still mend a damaged one.

A share of 200,000 files in 200 folders has a record of 5.7 MB in 49 chunks. These times are of one changed file, three runs each, on a machine with a load of about 200. Release 0.5 is a release build and this is a development build, so they show only the order of size.

| | 80544e2a | With the record |
|---|---|---|
| `share` | 0.72 to 0.91 s, 107 MiB | 1.34 to 1.83 s, 142 MiB |
| `share --path FILE` | 0.10 to 0.13 s, 24 MiB | 0.26 to 0.30 s, 29 MiB |
| `share --path` in a share of 8 files, one run | 0.12 s | 0.16 s |

## Kills

Before it publishes, a run notes each change beside the old content. The next run takes the noted content as the base where the newest version has it, and the old content elsewhere.
The plan was to name the pending version by its root, as release 0.5 did. But the group forgets roots after 17 versions or a `prune`, and contents need no history. If another owner has changed the path meanwhile, the result is a conflict.

A real `share` was killed at each of its 32 calls of `fsync` in turn. A job then published, and the folder took back its edit, its new file and its deletion. All 32 next versions were right.

## Restores

After a restore the newest version can be older than the record, and "the folder has not changed" would silently drop later work. The record therefore names its group. Under another group each path is unsure until it is shared again, and one that differs is a conflict. A record that equals a version no older than the backup's is published whole.
At first an unsure file that the share lacked was always added, to spare jobs a refusal. The random show then brought a deleted file back from an old copy. Now only the first publication after the restore adds such files.

## Smaller choices

| Question | Choice |
|---|---|
| Does `--allow-revert` settle only conflicts? | No. It also puts back stale files, as before, or nothing could roll a share back to a backup. It names them, and a refusal advises it only with `--path` |
| Is a folder refused that has lost files which are served from it? | It was at first. But two tasks may use one scratch path in turn, and the files are gone either way. It is told |
| May a small folder with no record be shared whole? | Only with `--allow-shrink`. Otherwise an empty mount point or a wrong folder would pass, as it deletes nothing |
| How does a device that is no mirror build on the newest version? | It stores a listing as a tree of its own. That reads the whole share's names, and gives its folders new salts |
| Does the record change the top folder's time? | It is set back, or an unchanged folder would give a second version. That failed at the top of an exFAT disk, so the record then notes both times |
| How does the home know a folder that cannot be written? | First by its path. But a service that shares other users' scratch folders would then give a second task the first one's record. So by inode and time of birth, where the disk has one |
| What of work from before an `unshare`? | It looked as if another owner had deleted it, and was not published again. The ledger now says with which version the share began again |
| What if a tool deletes a watched folder and writes it again? | The watch was stuck at the first changed file. It now keeps its last record in memory, about 30 bytes a path, for a folder that comes back with none |
| What of release 0.5's folders? | Each gets the tree of what 0.5 had read from it. That is the one place where an inode and a time of birth still tell which folder it is. A sole owner's folder was first also known if it had the old path, or if that path was gone. A test then undid a fix with an old copy. Release 0.4 left only the paths that files are served from, so there a folder with no untouched file and some older one gets no base |

## What it costs

A file at which a folder is behind is hashed again at each whole `share`, since no version holds its hash. Files that are put back without their record count as edits, unless a trace catches them.

The change took 2,157 lines out of the product and put 2,076 in, where the plan had hoped to save 1,500. The rule itself has 178. The rest went to what the plan had not counted:
the record's files, the ledger's traces, building on a listed version, and reading the bases of earlier releases.
