# Moved from the manual: publishing and operating

Twelve pages of the manual had 14,778 words. A new user could not follow those on publishing, because each rule stood among its corner cases.
The pages now lead with the task and an example, and state each rule once. They have about 10,700 words.

Below are the reasons and corner cases that left them, in the old words. They held for release 0.8. For most, the command names the case and its answer when it arises.

## From [shares.md](../docs/shares.md)

- Once the publisher is no owner, the share passes to the device that removed it, or to an owner that grants the share, if that has room. Until then the publisher may revoke its own grants of the share when its quota is full.
- Of a file that looks damaged: If the file also has a new name, mode or owner, it may have been edited after all, so `share` holds it back and exits with 2.
- Renaming breaks no reads of old versions, once you have shared the folder again: the publisher looks for the old bytes among up to 20,000 files in the changed folders. Until then it finds a file whose folder was renamed in place.
- Proofs are salted, so they neither show the names or contents outside a capability nor confirm a guess at them.

## From [publishing.md](../docs/publishing.md)

- A watch with `--path` waits for up to 5 s before it publishes a deletion.
- A rename needs no option, and a link that replaces a folder of lost files waits for `--delete`.
- A folder that was emptied or put back from a backup has lost files too, so `share` asks first, also about a job's named file.
- To put a file back without `revert`, `get` the file under a grant with `--version` into the folder, with any bad file out of the way, and share that. A main folder may undo its own changes. If the change was another folder's, or the folder is a job's, `share` exits with 2, and you add `--allow-revert --path sh020`.
- Name what is to come back, with `--path` on `grant` or on `get`. A `get` of a whole earlier version exits with 2 if it would bring back a file that the folder has deleted.
- Of an old copy: If the folder still has a deleted file, a copy of it is held back until you answer, and the rest is published.
- The grantors keep the last 65,536 of each device, and owners and full mirrors keep those of all deleted files. A hash is missing only if the file was pruned before release 0.6, or was deleted after a restored backup and every device that knows is off. `share` then asks about the new files of a folder that may be an old copy.
- If a folder's record was removed, `share`: Rebuilds it, if this folder serves all of the newest version, and has an untouched file or is the same directory. Otherwise the folder is new.
- The record takes the folder's group and modes. A user who cannot write it notes its changes in a `.countdown` further down. If that is deleted with its files, `share` asks before it deletes them.

## From [excludes.md](../docs/excludes.md)

- A pattern that you take out of `.countdownignore` still holds until `--allow-exposure`, so deleting that file by mistake exposes nothing. Until then `share` names the files that it would expose, and exits with 2. A watch names them, and publishes the rest.
- Of `.countdownignore`: A folder that never had it, or is behind at it, obeys the share's text and changes no pattern. So does a job's new folder, whatever text it came with, if its `--path` leaves that file out. But a share's first ignore file applies if it lists a published file that the folder has under its `--path`. What a folder's outdated text lists is not published from that folder either, and stays as the share has it. If that text then loses a line, what it kept out needs `--allow-exposure` too.
- Of a pattern that names a file through a link: A file that was already published stays in the share unless the pattern is new, so a stray link takes nothing away.
- Of excludes after a restore: An owner that cannot answer then hands its own in when it next shares, and until it has, `share` refuses new names and lists them. It does the same if a peer knows of excludes by an owner that the backup lacks, or whose home was lost. Exclude what must stay out, and give `--allow-exposure` once. If excludes that are handed in after that, or were last published by release 0.6, would take a file out of the share, `share` exits with 2: answer with `--exclude` or `--unexclude`. Deliveries do not wait for a device that is no longer an owner.

## From [watching.md](../docs/watching.md)

- A watch is reported if: it has failed to publish for 10 s, it holds back a change until you answer, such as a job's deletion. Answer with a plain `share`, while the watch runs, a file has stayed unfinished for 10 minutes, an exclude names a file through a link, the kernel refuses to watch a folder, or the watch was killed, and not stopped cleanly.
- The report stays until the watch recovers, or that device shares the folder again.
- A file that is saved again and again need not rest. Once it has waited for `--settle`, a watch takes it after its next save.
- On NFS, SMB and FUSE the server's clock may be wrong, so `share` ignores the dates, and watches the new and changed files for the whole rest.
- A file that was only renamed is finished at once.
- A watch with no stated `--settle` is misled only if it has not seen a write since the last close: the renderer has only opened its output, wrote before the watch began or from another machine, or a second program has closed the file. It also forgets the writes if the kernel's queue of events overflows.
- `share` asks the kernel by taking a lease on the file for some microseconds.

## From [mirrors.md](../docs/mirrors.md)

- Of a mirror that is added again: If it gets paths back before the next prune, it serves their earlier versions again.
- Of an earlier publisher: Such a device copies at most 64 MiB of a version. Beyond that it serves what it has published, stores others' changes if it has most of the share, and stores the files of a `--path --wait`, but counts as no whole copy. It takes at most half of the free disk, and leaves 1 GiB, or 1% of a small disk.
- Removing an owner dismisses the mirrors that it appointed, unless no other peer is known to have the newest version. After `share --path --wait`, the publisher does not count for that until a whole folder is shared again.
- Of `mirror allow --bytes`: The holes of sparse files do not count. If several owners ask for the same copy, it is charged to the one with the highest limit.
- To copy, a mirror grants itself a capability, which `audit --mirrors` shows.
- Before `share` publishes a version, it hands the new list of files to the mirrors, and to the device that published the last version.
- A mirror that is cut off delays one delivery by a second, and no later one.
- A mirror that has itself published the newest version fetches only the files that someone waits for, until another owner publishes.
- If `mirror export` runs in a home from a backup: The store's later versions count. If the share has gone back to an earlier version since, the export exits with 2 and asks for `--version`.
- A mirror keeps each file once, named after its hash, in `HOME/mirrors/SHARE/countdown-objects`. The names are in the manifests, of which the store has its own copy.
- Releases up to 0.7 also kept a tree of hard links there, `newest`. A mirror removes it when it starts. Files in it that no version has move to `newest set aside ...`, which `mirror list` names and Countdown never deletes.
- Of a mirror: If it finds another device's store in its place, it refuses, and `mirror list` says what to do.
- After a restore, and in a rehearsal, the mirror makes a new store in `mirrors/SHARE/group-ID`, with hard links to the same files. On a disk without hard links it copies them. It changes and deletes only its own group's store. `mirror list` names the others, and `--json` has them under `other_groups`.
- You may move a stopped mirror's home. It then hashes its files once, and fetches none.
- An adoption from before release 0.8 counts as such.
- What was fetched for a read that is then refused stays out of the cache. The mirror's own fetches appear in `audit --mirrors` as `granted_fetches`.
- If only the publisher has another copy, a read of at most 256 KiB waits for a slow fetch, for up to a minute.

## From [pruning.md](../docs/pruning.md)

- Of a reader that stays in a version: For that it lists up to 256 of its folders, from the top down, once its version is replaced. Those units come out of the sixteenth for read-ahead. A folder that it has not listed by the time of the loss stays readable only if nothing below it changed.
- Of a dismissed mirror: After a `prune`, such a mirror still serves its versions if you appoint it again.
- Of copies from before a restore: `unshare` names those on the peers that are serving, and exits with 6 until you delete them.
- For a device that is a mirror only because it once published, `prune` just prints a note. If such a device has no room for the newest version, it frees its disk all the same.
- A folder on sshfs, rclone or another FUSE mount counts for neither command, as it may be only a view or a cache of the share. Nor does an overlay of such a mount, or a mount of a single file. If you know that it is a true copy, add `--last-copy`. A FUSE mount of a local disk does count, and a `bindfs` mount is judged by the folder behind it.
- A publisher that was once a mirror still counts as one here, whichever owner runs the command.
- `prune` hashes the publisher's folder too, unless the latest mirrored version stays on a full mirror.

## From [writes.md](../docs/writes.md)

- Of another's change to a writer's file: Once a `share` or another delivery has seen that change, putting the file back does not undo it.
- Of `put`: If the folder has fetched some file in the capability's paths, `--replace` replaces only what the folder last fetched or put, wherever `get` has looked. Anyone else's later change makes `put` exit with 2. That holds on the device that fetched the folder, also after a rename, for files that go back to their own paths.
- Without `--trim`, frames are named only if their number is the last one before an extension, and if one of the delivered names was there before.
- Of a writer: After a retake it also learns which other frames of that sequence it could replace, and a refused `--trim` names one that it could not.
- Of `put`: Paths start at the top of the share, so one that would repeat the folder's own path on the receiver's disk is refused too.
- Of `receive`: A disk inside the folder is tried at its first delivery. If the owner cannot write in the top folder, it can still receive into those below.
- A delivery takes three steps: **Staging.** Each file is written, verified and synced under a hidden name, `.countdown-staged-...`, in the deepest folder that exists on its way. No `share` or `put` takes such a name, even after a copy or a move. **The commit.** The receiver publishes one version, which it serves from those names. The version changes only the delivery's paths, so the owner's unshared work stays unshared. Deliveries that end together share a version. **Naming.** The files are renamed into place, and `put` is answered.
- A receiver that is killed behind a commit finishes the renames at its next start. So does any owner's `share` or `receive` in that folder, or in a backup of it.
- A `receive` that is refused leaves the folder as it was.
- Of staged files: If their folder has moved meanwhile, `prune` deletes them. `get --delete` leaves a folder that has staged or replaced files.
- Of a disk inside the folder: The disk must have been mounted during some `share`, `receive`, `get` or delivery there. Otherwise files can go into its bare mount point, and `share` exits with 2 while the disk hides them.

## From [editing.md](../docs/editing.md)

- Submitting a renamed file sends no bytes, unless the mode has changed or the receiver cannot make a hard link.
- After a kill, the next `submit` or `get` finds out whether the last one was published, and goes on from there.

## From [operating.md](../docs/operating.md)

- Mirrors' grants to themselves show only with `--mirrors`, a capability or a device. A device or team that the group does not know exits with 3, and an id with 4.
- Of the read log: If the file is a pipe whose reader takes nothing for 2 s, a peer that is told to stop gives up its last counts, and exits with 1.
- `countdown_peer_advances_total`, `countdown_peer_advance_wait_seconds`: The refills that came as advances, and their waits.
- `countdown_peer_checks_retried_total`: The part of `countdown_peer_checks_total` that followed a late or declined check.
- `countdown_peer_cache_bytes`, `countdown_peer_cache_fetched_bytes_total`: What an on-demand mirror holds, and its load on its sources.
- `countdown_grantor_parked`: Refills that wait for units to come back from other peers.
- `countdown_grantor_mergers`: Peers that are merging other peers' refills for a crowded leader.

## From [grantors.md](../docs/grantors.md)

- A whole key that the group does not know is barred too, but the command then exits with 3, since it may be a typo. A removed grantor that is left running takes no part, and says so in its log.
- A running grantor makes a deleted witness again in about a second.
- A grantor with proof also accepts members that were added while it was away, unless release 0.5 added them.
- Of a lost member and `--vouch`: To upgrade without it, start a majority that way.
- The grantor's last witness must also be gone. Otherwise an old copy of the home beside that witness could form a second majority with the missing member.
- Of a group of one: A founder that has seen later entries is refused. If the founder knows of other members, `grantor add` vouches for nothing, and the grantor copies their log.
- Of old disks: With more of them, the stale grantors look exactly like a group after a power cut, and can form a second group.
- A grantor whose disk has hung for 5 s says so in `status`, and fails `/health`. A leader whose disk is 2 s behind the others gives up the lead, and a follower that is behind sends devices to another grantor.

## From [backups.md](../docs/backups.md)

- Of a copied `grantor/` folder: One from release 0.4 or earlier needs `--allow-old-folder`, since it cannot show that it is whole.
- A mount stays until you unmount it, so that its job gets errors and not an empty folder.
- A `get` into a folder drops its records for other groups, so that the real group does not take what a rehearsal fetched for your own changes.
- An owner answers for its excludes only if it has published since its machine started, and its home has not gone back since. Otherwise other owners' new names are refused until it has shared again, as they are after `--without`. If the last publisher's home is a copy, is older than one of its folders, or last published with release 0.7 or earlier, `--path` is refused too in a folder that lacked part of that version.
- Of the folder that a lost version was published from: It needs `--allow-revert` unless its record shows that it had all of that version. With `--path`, the version must also be in this device's home.
- Of sharing an export: If the backup's version was pruned, a folder with other names also needs `--delete-unseen`.
- Of the first `share` after lost versions: That `share` refuses the files that the lost versions withdrew, and deletes them from the share. If one is outside its `--path`, it needs `--delete-unseen`, since a later version may have put that file back.
- Of a version that no owner can hand in: A mirror with such a version changes nothing until an owner shares again. Until then it also outlasts the owner that appointed it, unless the share closes with that owner. If the new version lacks any of the later files, the mirror keeps them in `HOME/mirrors/SHARE set aside ...`, which `mirror list` names and Countdown never deletes. A mirror that publishes the new version itself keeps those files in its store until a prune sets them aside.
- A mirror that had missed an `unshare` keeps its copy, since the share may have been shared again after the backup. Repeat the `unshare` to delete that copy. `unshare` also names a copy whose appointment the backup lacks, and exits with 6 until you delete it.

## From [relays.md](../docs/relays.md)

- A peer finds a restarted relay within 5 s, or 1 s if it had a reader in the last minute. While no relay runs, a peer that cannot be dialled shows as `silent`.
- `countdown_peer_relays`: Relays through which this peer can be called now.
- `countdown_relay_standing_by`, `countdown_relay_circuits`: Idle devices at a relay, and calls under way.
- `countdown_relay_relayed_bytes_total`: Bytes that the relay passed on.
