# An oracle for publishing that knows no dates

## The problem

At 80544e2a a random test played a sole owner's folders, and 78 seeds of it had passed. Yet a second task deleted the first one's frames, and a stale copy undid a fix.
The test's oracle was a second copy of the product's rule, with its jobs, turns and dates, and a list of refusals that were "perhaps" right. So it agreed with each of the rule's bugs.
[The new rule](a-folders-record.md) needed a check that was written from what users expect, by somebody who did not write the rule.

## The oracle

`tests/cli/random_show/folders` keeps every state that each path has had in the share, and for each folder the place in that history which it has seen. Nothing else about a folder may matter.

| The folder has | Must |
|---|---|
| What the share has, or what it last saw | Change nothing, and not be refused |
| A change, and has seen the path's last change | Be published |
| A change, and has not | Be refused, with the path named |

After each `share` the newest version is listed. Each file that a folder has published and still holds must be readable.

| Option | Why or why not |
|---|---|
| Mend the old oracle | It would again be the rule, written twice |
| Check only that nothing is lost | A product that refuses everything passes |
| One exact outcome for each path | Some cases have two right answers, and the oracle would have to copy the product's choice |
| **A set of right outcomes for each path** | Chosen. It is a single one in all but the cases below |

Either outcome passes where a user could not tell either:

- New bytes at a path that others changed and changed back, and old bytes put back by hand over a change that the folder has seen.
- The deletion of a file that others deleted and put back while this folder had it all along.
- A killed run, once another folder has changed its paths again. Nothing tells whether it had published.
- A folder from before a restore of the group may be refused where it is behind. Bytes that were replaced after the group's backup may return from a folder with no record of them.

Most of these were added after seeds had failed on them, and the manual states them as limits. So is the refusal of a small folder with no record that is shared whole.

## What it found

All of seeds 0 to 39 fail on 80544e2a, before restores of the group were among the steps. In 28 a `share` undid work with exit 0, within 24 steps: mostly a task or a copy deleted files that it never had.
In the other 12 (3, 4, 5, 7, 8, 15, 25, 27, 29, 30, 31 and 37) it refused a folder that had only work of its own to publish.

| In the new rule's first forms | Found by |
|---|---|
| A sole owner's backup brought back a deleted file | Reading the rule against the plan |
| A copy with no record did so after it had shared any other path | Reading the code |
| After a restore of the group, an old copy added deleted files for ever | Seed 2 |
| A new copy was refused the deletion of a file that had once been put back | Seeds 0 and 1 |
| After an upgrade, an old copy got the base of a folder that had been moved | A test on a library that 0.5 wrote |
| A watch was stuck for good on a folder that a tool had made again | An older test |
| On exFAT an unchanged folder gave a second version | Two older tests |

Seeds 0 to 119 then ran on the mended rule, and 117 further ones on a later commit. Eight failed, each in one of the cases above, and passed once the oracle allowed it.
A seed does not fix when its kills fall. Seed 0 had passed before when two of four further runs showed that [a fetched copy can delete a file again](bugs/fetched-copy-deletes-again.md).
Of 127 more seeds, two showed that same bug (378 and 382), and two a refusal after a restore that the oracle now allows (326 and 352, not played again).
A seed took 11 to 284 s, 82 s at the median, on 32 cores with a load of 200 to 700.

## What it misses

Three bugs were planted, and each was given 10 seeds.

| Planted | Seeds that failed | Also caught by |
|---|---|---|
| No traces of replaced files | 4 | |
| A killed run's notes are ignored | 1 | `reverts` |
| `get` does not record what it deletes | 0 | `fetched_copies` |

A kill at a random time seldom falls between the publication and the record. So `reverts::a_kill_at_any_sync_hides_no_later_edit_or_deletion` kills a run at each of its syncs in turn.
The random test has no links, modes, changes of kind or watches. The other two random shows and the fixed stories have those.

## Upgrades

The earlier tests imitated an old release by deleting a file of the home, which tests nothing that 0.5 wrote. `tests/cli/upgraded_folders` has three libraries that 0.5 left, of 78 kB together.
A test plays the same story with the same key and times, checks that it comes to the same version, and swaps the library in. Git keeps no inodes, so those are written into the copy.
A whole stored cluster was rejected by argument, since its addresses and its grantors' witnesses belong to one machine.

## Which copies get a record

| `get` writes the record | Why or why not |
|---|---|
| Always | Every render node's inputs would gain a folder that `diff -r`, `find` and `zip` see, and a holder cannot publish |
| Only with an option | The default would give a copy whose every edit is a conflict |
| **On an owner's device, and wherever a record exists** | Chosen. It costs each `get` one query, sent beside its listing. A device that becomes an owner later runs `get` again |

It records each path that arrived, also when the run fails, and syncs those names first: one that a power cut took back would pass for a deletion.
It records the mode that the file has on disk, or a disk with no modes would publish its own. Five bugs planted in this were each caught by `fetched_copies`.
