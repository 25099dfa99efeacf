# A second week of editing

Someone who wrote none of it tried [the later cases of exact bases](exact-bases.md), [a receiver that catches up](a-folder-that-is-behind.md) and [serving from hidden names](bugs/tag-outruns-its-mirror.md). All ran on real processes, most of it also with the build from before those changes. Each change does more good than harm.

## What was found

| Find | Outcome |
|---|---|
| An owner's save could end under a hidden name | Mended, [below](#a-save-that-meets-the-rename) |
| [A prune on another device leaves a receiver serving replaced files](bugs/prune-elsewhere-leaves-files-served.md) | Open |
| [`submit` asks about a file that both sides have lost](bugs/submit-waits-for-a-share.md) | Open. Its advice is now true |
| [What a killed receiver has set aside passes for a deletion](bugs/killed-catch-up-passes-for-a-deletion.md) | Open |
| [A backup passes for a deletion](bugs/undated-backup-passes-for-a-deletion.md) more often than was recorded | Open, [below](#backups-with-real-tools) |

## A save that meets the rename

Catching up asked whether a file had a writer, renamed it, and then compared its size and time. A program that opened the file between the question and the rename, and had not yet written, passed both checks. Its save went to the hidden name, which a prune deletes.

A script saved frames in the order in which the receiver was setting them aside, half of the rounds in place and half by a rename. Of 5,630 saves, 16 ended under a hidden name. All that were looked at had been made in place.

The receiver now asks about writers again after the rename. None of 3,832 saves was then lost, though that was a debug build on a busier machine. `a_reverted_file_that_is_opened_as_it_is_set_aside_gets_its_name_back` stops the receiver at that point.

An `open` that has found the name, and is held up until after the second question, still gets through. So does any on a disk with no leases. A retake that replaces an open file has always had the same effect.

## Backups with real tools

The written tests imitate `rsync`. Here the backup was made by `rsync -a`, a colleague's new file was fetched, the backup was put back, and the artist ran `submit --delete`.

| Put back by | Before | Now |
|---|---|---|
| `rsync -a --delete`, lacking a file, an empty file or a link | Deleted | Asks |
| The same, lacking a new folder, and she then edits elsewhere | Deleted | Asks |
| The same, and she then makes a file in that folder | Deleted | **Deleted** |
| `rsync -r --delete` | Deleted | **Deleted** |
| `rsync -rt --delete`, on exFAT | Deleted | **Deleted** |

The third row is the likely one, since most programs save by a new name and a rename. That dates the folder anew, and so wipes the only sign. `rsync -r` skips the files whose size and date agree, so it writes nothing again.

One piece of ordinary work now gets the question: `sed -i` that changes nothing in a folder's only other file, and `rm` of a colleague's later one. A `get` of other paths, `chmod -R`, `cp -al` and a remount of exFAT between the fetch and the deletion got none.

## What held

- **Kills.** The receiver was killed in 106 retakes of 150 reverted frames: on ext4 and on exFAT, with and without a watch. The share had all of a retake or none, and no `share` or watch deleted a frame. Every plain repeat passed. In 30 rounds the revert was undone first, and 18 of those met the open refusal.
- **The owner's work.** Its edits and new files stayed where retakes went round them, and so did a file that another owner had excluded.
- **Tags.** A version was tagged while the mirror was off. It outlasted a delivery and a prune, and the mirror then copied it.
- **`share` and `submit` in turn**, with changes of mode, links, empty folders, renames, excludes and a colleague's work between them, undid nothing. `share` still asks if it follows a `submit` that took a path back to earlier bytes, or takes it back itself. `submit` needs no word there.
- **Restores and upgrades.** A dry run took the folders of a stopped grantor, a killed one, an upgraded one and one of release 0.7. Retakes after a revert passed in a restored group once its owners had shared, and in a folder of 0.7.
- **A team's grant and a renewal** changed none of this.

120 `put`s at once took 0.56 s, and 0.58 s before. Five `share`s from a copy of 30,000 files took 1.9 s, and 2.1 s before. Those are single runs on a crowded machine.

Uploads through a link, a power cut, and an export beside a copying mirror were not tried.

## The changed tests

| Test | Second reading |
|---|---|
| `two_owners_receive_their_own_paths...` | It had lost its only `--replace` of a file that the receiver's folder lacks. It now has one again, from a writer that may not overwrite |
| `a_trim_deletes_a_frame...` | As strict. It also checks what a ranged trim spares |
| `a_submit_brings_back_no_deleted_file_that_its_folder_had_shared` | As strict about the deleted file. But its new `share` steps round the open refusal above, which now has its own script |
| `a_submit_does_not_repeat_a_deletion_that_was_shared_and_reverted` | Stricter. It keeps the old refusal for a `share` that was killed |
