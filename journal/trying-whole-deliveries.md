# Trying whole deliveries, from the receiver's side

Someone who had not built [the design](whole-deliveries.md) read the receiver, and then played about 30 stories on real processes. `strace` killed or stalled the receiver at chosen calls. The machine was too busy to judge a wait.

## What was wrong

All seven came with the design. Each has a test in `tests/cli/writes/hidden_files.rs`, which failed on the earlier build.

| Story | What happened | Now |
|---|---|---|
| A staged file is deleted, or its folder moved, between the commit and the last rename | `put` exited with 0. The share listed a file that nobody could serve | After a failed placing, a file that neither has its name nor waits for it gives exit 6. A repeat mends the share |
| The receiver is killed before a commit, and the writer is revoked. The owner copies in one of those frames, and runs `share` three times | The third `share` published the other frames | See below |
| Two owners receive into one folder. One is killed behind a commit, and the writer is revoked | The other's sweep deleted the committed file | The sweep reads every log in the folder |
| `Grade` and `grade` in one delivery to exFAT, or `Cut/a` and `cut/b` | Exit 0. One file kept its hidden name for good. The next `share` moved `cut/b` to `Cut/b` | Exit 2 before the commit. Twins in two deliveries go into two versions, so the second finds its name taken |
| `put` of a folder that had taken a retake | Exit 2, for its `.countdown-replaced-...` | `put` leaves out hidden names, as `share` does |
| A failed delivery's folder is moved, and then its writer is revoked | The staged files stayed for ever | `prune`, which walks the folder anyway, deletes them |
| A file is staged above a folder that another delivery then makes | Its rename changed the upper folder's date, so the next repeat or `share` made a version of that alone. A test of twelve jobs failed in 6 of 9 runs | That folder gets the version's date too |

### One named file was proof of too much

Settling had two rules. A step that the share has is placed, which is harmless whoever published it. And a file that has its name proves the commit, so the rest follow. The second is needed for a backup that replaces a lost version. But the first could name a file without a commit, and the next settling took that for proof.

| Option | Why not |
|---|---|
| Place nothing unless the share has every step | If another owner has since changed one path of a real commit, the other files would be swept |
| Log the version's root, and ask the group for it | A prune makes the group forget it |
| Drop the other steps from the log before any is placed | Chosen. A `share` must not write the log of a receiver that may be running, so in that case it leaves the folder behind |

Searching the whole folder at each revocation would also have found the moved files. A farm revokes a capability for each job, and may move each job's folder, so that was left to `prune`.

## What held

- Kills before and behind the commit, followed by a `share`, an edit or a deletion. An owner's save behind the commit stayed, also through a revocation and a prune.
- A receiver of release 0.7, killed at three steps and then upgraded. Its half-sent file was resumed, and a prune left only the log.
- A `share --watch` in the folder made no version of staged files or of their sweep. A `get --watch --delete` spared them.
- 26 downloads beside 12 retakes of 60 frames and a mirror: each had one take.
- 200 jobs at once made 6 versions. A disk that ran out of inodes behind the commit served all 70 files, and named them once it had room.
- bindfs, sshfs and exFAT. A receiver that is not root, under a locked top folder, with default ACLs and with sticky and set-group folders.
- Both Unicode forms of one new folder in one version, frame scopes, a team's renewal, and a member that was removed between staging and commit.

## What remains

- `get --delete` leaves a folder that holds hidden files, as it does for any file that it did not write. In a copy that also receives, a file cannot take that folder's name until a `prune`.
- While a committed file waits for its name, `share` says that the folder "has lost" it, though the share still serves it.
- On a disk that makes every file executable, a repeat is sent and paid for again, since the files differ in that bit.

## The fault check

The design had disarmed a part of the studio's fault check. Its floods waited for named files before they revoked, and those now appear only behind the commit. They count staged files now, and a third are revoked as the last file arrives. Hidden names had been left out of the share's listing too, so a published one would have passed.

It gained `all_or_none`, for each version that a reader fetches, and `no_commit_after_revocation`. `--doctor` caught 22 of 22 planted faults.
