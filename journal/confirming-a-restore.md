# Only an owner's `share` confirms a restored share

## The problem

A restored group does not know whether a share had later versions. To spare the operator a step, a sole owner's `serve` told it the newest version that its home had.
That was a guess, and five bugs each added a condition to it: [an older home](bugs/restore-older-home.md), [a version that it had only part of](bugs/restore-confirms-version-it-lacks.md),
[a version that had been refused](bugs/restore-publishes-refused-version.md), [an ended share](bugs/restore-revives-unshared.md) and [a lost one](bugs/restore-serve-refused.md).
The [sixth](bugs/restore-hides-later-owners-work.md) had no condition to add: neither the backup nor that home knew that a second owner had published.

## Options

| Option | Verdict |
|---|---|
| `serve` looks at the mirrors' reports first | A mirror may start after it |
| `serve` waits for every mirror | One that was lost with the grantors holds up every grant |
| Only `share` confirms | Chosen. It deletes about 50 lines, and costs one command for each share after a restore |

The owner who runs `share` may still know nothing of the later work, and a `share --watch` that restarts does so unasked. The mirror then sets that work aside, as it did before. The harm was that nobody was told.

| To tell them | Verdict |
|---|---|
| A new kind of report in the ledger | It needs a stored format, and a mirror would have to notice when the user deletes the folder |
| The reason that a complete mirror gives when it cannot prune | `prune` takes that for a failure |
| `mirror list` asks each mirror that serves | Chosen. The answer is a listing of the disk, so it is never stale. It costs a call for each appointment, 16 at a time. A mirror that is down already has a reason in the list |

Only the chosen options were built.

## Folders of release 0.4

Such a folder [cannot show that it has its newest log](bugs/o27-copy-without-newest-log.md), and a shorter log may lack a removal. The segment's version says which release wrote it, so
`restore` asks for `--allow-old-folder` for every one of them. Asking only if the newest segment is nearly full would spare most of them, but would be one more guess about a rare case.
