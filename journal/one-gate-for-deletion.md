# One gate for deletion

Testers of release 0.4 lost a share's last copy in seven ways, each a neighbour of one that [an earlier round](pruning.md#the-last-copy) had mended. The check
lived in the command, which guessed from the ledger who else had a copy. The device that did the deleting checked nothing.

## Every place that deletes or replaces stored content

| Place | What goes | Now |
|---|---|---|
| `forget` and its `sweep` (crates/mirror) | A mirror's fetched files, and with the last version its tree | The gate |
| `Library::forget` | Versions' records and hash trees. Without them, files cannot be served | Called only by the gate, which chooses the versions |
| `tree::delete`, to make room | The tree, which may have the last links to a whole version | `give_up_tree`, in the gate |
| `tree::update` | Names in the tree, and twins | Runs only once a later version is whole in the store |
| `prune` and `unshare` on the device that runs them | The same as `forget` | The gate. A dismissed mirror's copy is left alone |
| `Client::prune`, `Client::unshare`, and the bare `Command`s | Nothing themselves: they ask | The first two make the commands' check. A bare request gives a mirror no leave |
| `Library::take_up` | A version's record of where its files are | Deletes no file. See [a mirror's own store](a-mirrors-own-store.md) |
| A mirror's download | A file in a version's folder whose bytes are wrong | Replaced only by verified bytes |
| `set_aside`, `link_aside`, `unbind` after a restore | Nothing: they rename, link or stop serving | |
| The on-demand cache, `recent`, listings on disk, drafts and working files | What can be fetched or made again | Exempt |
| `get --delete` and `--replace` | Files in a reader's own folder | They have a guard of their own |

## Options

| Option | Why not, or why |
|---|---|
| Mend the command's check again | It cannot speak for a mirror that acts a week later, or for a program that sends the request itself |
| The request in the ledger says "checked" | A mirror cannot tell a request of a second ago from one of last week without trusting clocks |
| Each mirror always asks the publisher | A laptop that runs `unshare` need not be serving, and twenty mirrors would each have it read the share |
| A late mirror renames its tree aside | It would need a second command to free, and a second folder to account for. Staying appointed does the same, and shows in `mirror list` |
| **The device that deletes keeps whatever may be a last copy, unless it has a `Leave`** | Kept |

## The rule

With no leave, a device keeps the latest version that it sees whole and all since, or everything if it sees none. It also keeps any file whose bytes a kept version has without a known copy in the store, even if it [has missed that version](bugs/prune-takes-bytes-of-missed-version.md). That second part goes by size and
hash, not by the records, so it also holds when the records are wrong. A second copy of a kept file goes only once the first has been read. An ordinary prune needs no more, and so no publisher.

A leave comes in one of three ways:

- `--last-copy` goes straight to each mirror that is serving. It is not in the ledger, so a mirror that was away keeps a last copy until the command is repeated. Stored, it would still act a week later, on a copy that the owner never meant.
- The command's check goes straight to each mirror that is serving, for that one request. It is kept in memory for a minute. The timer can only cause another check.
- The mirror asks the publisher. So that it can, a publisher keeps the newest version's record until the last mirror has let go.

A leave names the version that was checked, and lapses if the ledger has moved on from that.

A mirror never counts on what another has fetched. The command may, for a prune, since a kept version stays; the mirror that is counted on is then given no leave.

For `unshare` the proof is a copy outside every device's store, synced and hashed from the disk. Sizes and times would miss rot that nobody has read yet. For `prune`
they are enough, with no file withdrawn: it runs often, and leaves the mirrors a whole version anyway.

## A copy that is only a view

A mirror's tree may be exported or mounted elsewhere, and then shared. So the check marks each file of the copy by its size, its time and its status time, which a mount passes on and no copy gets.
Each mirror marks the files that have no name outside its store. The copy counts only if no mark is in both lists. A mirror that has not answered gets no leave, and compares for itself.

| Instead | Why not |
|---|---|
| A file in the tree that says what it is | The tree would not be exact, and a true copy would have the file too |
| An extended attribute | NFS before 4.2 and sshfs drop it |
| The table of mounts | An export's name need not tell its folder |
| Inode numbers | Two young disks give the same files the same numbers |

## Costs and limits

- `unshare` reads the share once, unless it has `--last-copy`. Each mirror that comes late has it read again.
- For `unshare` each mirror looks at every name in its store, and sends 8 bytes a file. A folder on a file system that [may make status times up](bugs/unshare-counts-own-mount.md), as sshfs does, does not count.
- `prune` always asks the publisher, and waits up to 9 s for one that is silent.
- A mirror that lacks part of a kept version hashes the files that it would delete, if they have the size of a lacking one.
- No check can cover a copy that is lost after it. A full mirror that has given up its tree for the publisher's whole copy has no whole version until it has fetched the new one.

None of this was timed.

## A random check

`tests/cli/pruning/random_archive` plays 40 seeded steps on real processes. Two owners publish, appoint, narrow, dismiss, prune and unshare. Peers adopt folders, files rot, folders are lost,
peers are killed, homes move, a disk fills up, and the group is backed up and restored. It compares the bytes on the disks before and after each step, checks a verified mirror's claims, and at
the end reads each version that an unharmed mirror has confirmed.

A verification may fail only if the mirror is off, or if the test has harmed it and it has no room or no sure source for a repair. At first any failure was excused, which hid [a bug](bugs/verify-fails-on-full-disk.md). With that mended, 57 seeds from 0 passed on 06d15f93, and over 120 from 100 on 07ba5466.

A publisher that was once a mirror now excuses a count only if it has that version's bytes. With that, 80 seeds from 4 on passed on 828c7a45, and 44 from 100 on with the last change to mirrors, 11522bbd.
Seed 9 first failed in the new check itself, on a version with no number, and passed once that was mended. The test has no store behind a link.

CI plays seeds 0 to 3. With the program of release 0.4, seeds 1, 3 and 7 failed on a claim, and seed 4 on a mirror that never settled. Seed 8 found
[a bug](bugs/restore-drops-retimed-version.md). Seeds 0 to 199 have passed on one build, eight at a time beside other load. One of the first eight once met a mirror that never settled. That was not traced, and has not
recurred since a mirror stopped retrying for ever on a full disk.

## Leads that were left

| Lead | What is known |
|---|---|
| A further copy of a pruned file stayed after `prune` | Seen once in a tester's random runs. That seed now passes, and the cause was not traced |
| After a restore or an upgrade, a mirror that had missed an `unshare` keeps its copy | By design: that share may have been published since. After a restore the mirror's log now names the copy |
| An `unshare` during a slow offer succeeds, and that `share` then publishes with no mirror | [Mended](bugs/share-takes-back-an-unshare.md) |
| Two mirrors whose stores link to one folder set each other's work aside | [Mended](bugs/two-mirrors-in-one-folder.md) |
| An adopted folder that is overwritten in place counts for an earlier version until the next check | [Mended](bugs/overwritten-adopted-version-counts.md) |
| A publisher by `--path` does not repair the files of the newest version that it had fetched | Tried, and it is the rule: a publisher fetches nothing. `mirror verify` said that it no longer counts, and the mirror served the file. After a read `status` named it, and `unshare` refused. It was repaired once another owner published |
| A dead mirror's own capability keeps a version from `prune` | Tried, and left: it may be copying that version. `prune` exited 6 and named the mirror. After `mirror remove` the version went |
| `mirror remove` does not say that it dismisses a version's only holder | [Mended](bugs/remove-of-last-holder-is-silent.md) |
| A publisher's damaged record of a granted version makes `prune` exit 1 | Tried, and left: nothing else says what that version needs of the library. The error named the file, the mirror was freed, and the grant was still read. After its revocation `prune` exited 0 |
| A former publisher that is off holds up sharing a name again, though it never made a copy | Tried, and left. Publishing clears a device's reports, so the ledger cannot tell it from one that has a store. The refusal names it, and `mirror remove` or `--allow-unmirrored` goes ahead |
| The warning about a last copy was printed twice | Tried. It is printed once |
