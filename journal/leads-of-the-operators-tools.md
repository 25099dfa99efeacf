# Leads on restores, prunes and full mirrors

| Lead | What was tried | Result |
|---|---|---|
| `mirror list` names no later work in a share that the backup has as unshared | Unshare, backup, share, mirror, restore | It names the mirror. Already mended |
| A mirror whose copy keeps failing stops naming its later work | Read only | Asked since [this fix](bugs/publishers-later-work-is-not-listed.md) |
| A rehearsal's `share` makes the real group refuse the folder | Ran `a_rehearsal_leaves_the_folder_fit_for_the_real_group` | Already mended |
| `mirror list` advises `newest` on an adopting mirror, and forgets a folder that was set aside | Read only | [Already mended](bugs/publisher-hides-its-later-work.md) |
| A watch and a receiver outlast an `unshare` | Reproduced the watch | [Mended](bugs/watch-outlasts-an-unshare.md). A later `receive` with no `--folder` still takes the earlier folder, and prints it |
| New names are refused after a restore until every owner has shared, though there never was an exclude | Read only | No bug. The backup cannot show that none came later. [Where they are not refused](bugs/absent-owner-loses-its-say.md), a file gets out |
| A busy file of over a sixteenth of the free disk stops versions at the mirrors | Read only | [Unchanged](bugs/r23-busy-file-stops-versions.md#limits) |
| `unshare` misses what a publisher that is off has fetched of an unfinished version | A mirror fetched one file of two, published a shot, and was stopped. Another owner ran `unshare` | No loss. That exits with 0 and deletes nothing there. The file outlasted a restart, and `unshare` on that device exited with 2. It went only with a new `share` and a `prune` |
| A backup of 0.6 lacks the mirrors that missed an `unshare`. A group that 0.6 restored lacks its ancestors | Reproduced both with that release | [The first](bugs/backup-of-0-6-forgets-a-waiting-unshare.md) is open, and [the second](bugs/group-restored-by-0-6-compares-bare-numbers.md) is mended |
| A share that was unshared after the backup needs `--last-copy` to be unshared again | Not tried | |
| After an `unshare` under 0.5, a stale folder undoes a fix | Not tried | |
| `prune` fails amid deliveries, or trusts the publisher's stamps. `mirror verify` is slow on empty files | Not tried | |
