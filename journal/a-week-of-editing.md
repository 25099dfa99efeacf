# A week of editing

Someone who wrote none of `submit`, `log`, `diff`, `tag` or `revert` used them as a studio would, with the manual as the oracle. Each artist was a Unix user of its own, and the owners shared another. Only the jobs of `run` were root's.

No local file was lost, no command undid another's work with exit 0 on the final code, and no holder saw a path or message that was not its own. Most finds were refusals of ordinary work, and most of those come from one choice: `revert` changes no folder, so the receiver's is behind.

## What was tried

| Subject | Cases |
|---|---|
| Copies | `cp -r`, `cp -a`, a backup copied over the folder, a `tar` unpacked in its place, a move, `--adopt` |
| Changes | Renames, swaps, folders, modes, hard and symbolic links, unreadable files, escapes in a message |
| Rights | A team, a delegation that runs out, a renewal, revocations and new grants, a removed device |
| Leaks | `log` and `diff` of others' paths, tags and versions from before the grant, a message that spans two shots |
| Reverts | From the server, a desk and beside a watch; excluded and withheld paths; the server off; ten kills from 10 to 400 ms |
| Tags and prunes | A mirror that is off, added later or removed; dates in the future; `unshare` |
| Old data | Versions of release 0.7 through an upgrade, and a restore |
| Others | `share --path` of moved files, `revoke --path` of a deleted link, eight jobs with leftovers under `run` |

A throwaway program also played random weeks against a model of the share: three artists, two owners, killed submits, reverts, tags, prunes and revocations. It compared the whole share after every step, and listed each refusal that had no conflict behind it. That list found more than the assertions did. Seven runs reached their end, after 143 to 346 steps each, and only the two shortest had the mends below. Two more, on an earlier build, found a refused `chmod` in the receiver's folder, which "Take no refused chmod for published" had just mended.

## Mended

| Find | Cause | Now |
|---|---|---|
| `revert` to a version that the mirror had skipped exited with 6, though the mirror had every file that was needed. A mirror that is off or slow skips versions, and a date can choose any | It pinned the files by a grant of that version, which the group refuses | It pins the nearest mirrored version on each side, and takes only files that one of those has. It names the others |
| An artist could not delete or rename a file that one revert had deleted and another put back | The receiver's folder had not seen the deletion taken back, so it took hers for an old one | A deletion that names the exact file goes through, unless `share` has published from that folder |
| After a restore, `log` and `diff` credited the server with an artist's later delivery | The device that hands a version in counted as its author | The writer shows as `-`. The date is still that of the handing in |

Reverting with no pin at all would have been shorter, but a prune could then take the files between the check and the commit. Letting every exact deletion through would have been shorter too. But an owner's `submit --delete` would then repeat a deletion that its `share` had made and someone had reverted, and a test now guards that.

## Left open then

- [revert-stops-a-retake](bugs/revert-stops-a-retake.md), which a farm will meet first
- [reverted-file-keeps-its-folder](bugs/reverted-file-keeps-its-folder.md)
- [tag-outruns-its-mirror](bugs/tag-outruns-its-mirror.md)
- [share-and-submit-forget-each-other](bugs/share-and-submit-forget-each-other.md)

## As the manual says, but surprising

- A renewal counts as a new grant, so the holder's `log` starts again.
- `log` and `diff` of a mistyped path find no change, and exit with 0.
- After a desk's revert, the server copies up to 64 MiB of the share into its home, and `prune` left that copy.
- `run` fails a job whose leftover script kills its own child, if the child has inherited a log in the output folder.

## Wrong guesses

Seed 2 of `random_show::promises` is refused a `share --allow-exposure`, and a restore was blamed. Five replays with a restore or a rename, but no rename during the exclude, all passed. The refusal needs no restore: while `*.mov` was excluded, another folder renamed its copy of the file and shared. That [counts as a deletion](../docs/publishing.md#old-copies), so the question is the manual's, and the test's oracle lacked the case.

The server's copy after a revert looked like a copy of the whole show, because the show had only 30 MiB.
