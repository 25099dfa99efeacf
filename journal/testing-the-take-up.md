# Testing the take-up, and the sole voter

An independent test of [the take-up](taking-up-later-versions.md) and of [the sole voter's wait](a-sole-voter-waits.md), on real processes and from the manual. About 35 stories were played once each, six of them on release 0.7 too.

## What was found

| Kind | Find | Now |
|---|---|---|
| Loss | [A killed receiver deleted the files of a version that was then taken up](bugs/restore-sweeps-a-committed-delivery.md) | Fixed |
| Leak | [A home from a snapshot answered for a later exclude](bugs/snapshot-answers-for-a-later-exclude.md) | Fixed where its folder knows better |
| Wrong result | [`get --adopt` renamed all files of a second share](bugs/adopt-after-a-restore-leaves-a-file.md) that release 0.6 had fetched into the folder | Fixed where that share has a record |
| Unsafe advice | `mirror list` offered `--allow-revert` for an export of any mirror with a later version. If an owner then hands in a later one still, that undoes it | It names only the usual `share` |
| Hang | [`grantor add` of a new grantor gives no answer while a sole voter waits](bugs/add-waits-beside-a-sole-voter.md) | Open |
| Needless steps | The question about a version that nobody can hand in named one holder at a time | It names the option for each |
| Manual | A mirror that was appointed after the backup had the only copy of a job's frame. The take-up published the frame, and reads exited with 6 until `mirror add` | Step 3 says to add such mirrors again |

The first three came from this release's changes. The loss lay between two designs, each of which passed its own tests.

## What held

- Versions between those that were handed in cannot be granted, but their files were in the mirror's folder that is set aside, also after a prune and with a store behind a link. Versions up to the backup could still be granted.
- Two restores of one backup, a rehearsal on the real folders before a real restore, a prune after the backup, and homes that release 0.7 had published from: no edit was undone, and no deleted file came back.
- Later excludes, and the end of one, held from either owner's folder.
- A paused owner gave exit 6 in 5 s. Two first `share`s at once both passed, with all work.
- A note that is older than its library, as after a power cut, raises the question about a version that nobody can hand in.
- Four older scripts stop at the new questions, or read a mirror's former tree. With the answer that the error gives, or with `mirror export`, each ends rightly.
- A sole voter restarted by itself, and waited after a reboot, a move, an old copy and an upgrade. The founder's word was refused for an old copy and beside a living witness. An old copy of a group that had grown copied the log, and the revocation stood.

## What was left

- `--allow-revert` answers the question about a version that nobody can hand in, also if a script always gives it. Release 0.7 passed over such a version with no option at all, and mirrors set its files aside.
- An old folder adds its files to a share that was unshared and shared again after the backup. It does the same with no restore, where release 0.7 asked only because of the restore.
- `grantor add` still takes its long wait if it names a waiting sole voter and cannot help: from a device that is not the founder, or with an empty folder.

## The changed tests

The tests that gained `--without` keep their stories, and those that went from a refusal to "behind" check what the share then has. The random test of owners no longer checks that each option is needed, since it now allows none, except after a killed watch. The sole voter's two tests of rival groups need a false `--vouch`, and new tests cover the same copy without it.
