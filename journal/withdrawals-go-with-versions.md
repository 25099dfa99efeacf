# Withdrawals go with versions, and what no rule can tell

The manual stated three ways to a wrong version as limits: a withdrawn file whose trace is out of reach, an emptied folder, and a late writer under `run`.
Each was looked at again for a fact that could be recorded. Only the chosen options were built.

## A withdrawn file

[Only the withdrawing device kept all its traces](keeping-withdrawals.md). Another owner brought the file back once the group had dropped the trace, or had been restored from an earlier backup.

| Option | Why or why not |
|---|---|
| No bound in the ledger | Any member could fill the grantors' memory, and a restore still loses the last traces |
| A Bloom filter of dropped traces in the ledger | It fills up, and then refuses new work. It does nothing for a restore |
| A hidden file in the version | Every holder of the whole share could confirm guesses at withdrawn files, and equal folders would have different roots |
| Ask the mirrors about each new file | Every publication waits for a peer, and a share with no mirror gains nothing |
| **The list goes wherever the newest version goes** | Chosen |

A mirror copies the list with each offer, and before it stores a newest version that it has fetched. An owner copies it when it lists another's version.
Both needed a holder of that version already, so nobody waits for a device that it did not need before. The list only grows, and a cursor for each source keeps a repeat to one row.
After a restore the lost versions have no holder that the group knows. So `share` asks every owner and mirror that is serving, each until it has answered once.

The price is one more round trip in an offer, 24 bytes on each copy for each withdrawn file, and a sync on the mirror for a version that withdraws one. None was timed.
The list counts against a mirror's allowance. A mirror can now confirm a guess at a withdrawn file, as it could for every present one. One that lies can have a new file refused whose path and bytes it knows beforehand, until `--allow-revert`.

Both tests failed before, as `share` exited with 0: `another_owner_knows_what_was_withdrawn_after_the_group_has_dropped_the_trace` and `a_mirror_knows_what_a_lost_device_withdrew_after_the_backup`.

## A late writer

`run` took a process in a session of its own for a daemon. That was a guess: `setsid sleep 999` and `setsid sh -c 'sleep 999; echo >> frame'` look the same for as long as one cares to wait.
Whoever wrote the job knows, so that is now recorded. `--helper Xvfb` names a program that may stay, and any other process that stays fails the job, with its output kept and its name in the error.

| Job | Before | Now |
|---|---|---|
| A daemon writes late | Exit 0, with half a file | Exit 1, and nothing is delivered |
| `setsid Xvfb &` | Delivered after 5 s | Needs `--helper Xvfb`, and is delivered at once |
| `Xvfb &` | Exit 1, with no option | The same |

One option for all daemons would have let a late writer through beside a display server. Killing what is left, as Slurm does, still delivers half a file.

## Pairs that no rule can tell apart

In each row, both histories leave the same bytes on every device that can be reached, and need opposite outcomes. Refusing both would refuse the one on the right, which is ordinary work.

| The slip | The work |
|---|---|
| Release 0.5 publishes `bid`, withdraws it and prunes. An owner shares `--path bid` | The same with a file of another name. An owner shares a new `--path bid` |
| After the backup A publishes and withdraws `bid`. A and every peer that heard of it are lost or off. After the restore B shares `bid` | A does nothing after the backup, and the same devices are lost. B shares a new `bid`. Waiting for A would be for ever |
| Under a watch, `rm -r *` stalls after `f1` for longer than the watch waits | An owner runs `rm f1` to withdraw it, and deletes the rest later |
| A folder that was shared whole gets `rm -r *`, the next task's files, and `share` | An owner replaces its files with the same three commands |
| A job's folder gets `rm -r *`, the same inputs again, and `share --path` | A clean rebuild gives the same files but one, which is to go |
| An owner deletes most of a job's files and adds others, and wants the first gone | The next task does the same, and wants them kept |

The fifth was said to look like a folder that was moved and trimmed. Times of birth would tell those two apart, as a moved record is born again with its files. They do not tell it from the rebuild, which makes the very same system calls.
The last four differ only in what the owner means, and that can be recorded already: a task that gets a new folder, or deletes `.countdown` with the rest, never deletes a file. In each, earlier versions keep the files until a `prune`.

## A test that this broke

`a_kill_at_any_sync_hides_no_later_edit_or_deletion` kills `share` at its first sync, then at its second, and so on. The list was first made amid the first withdrawal, with several syncs that never recur.
So the count jumped past the syncs after the publication, and the test said that it had missed those. Fewer syncs there did not help. The list is made before a publication again, and the test is unchanged.
