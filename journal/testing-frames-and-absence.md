# Testing frames, revocation by path and proofs of absence

Someone who wrote none of it tried [a frame is a file](a-frame-is-a-file.md), the fixes to access that came with it, and [the proofs of absence](proving-absence.md). The trials ran on real processes, and beside release 0.7 where a result was in doubt. The machine was busy, so the times are rough.

## What was found

All five came from the new code.

| Find | Release 0.7 | New code | Now |
|---|---|---|---|
| `delegate --reads --path notes z/v###.zarr`, and then the job's `get` | All files | Exit 0 with no folder, and `ls z` was empty | Exit 4, which names the slash |
| `revoke --path` of a link and a writer's folder, while an earlier version's peers are stopped | The link's target ends in 0.1 s | After 5.2 s. The folder alone gave exit 6 | 0.3 s, and exit 0 |
| `revoke --path` of a typo, while a pinned version's mirror is dismissed | Revokes nothing | Revoked that version's grants, and then exited with 3 | It only names them |
| Sharing again after damage to the top folder's record of a 0.7 version | Mends it | A new version, and the old one stayed corrupt | Mends it, [unless releases are mixed](bugs/mixed-version-is-not-mended.md) |
| Round trips in a grant of the library | 2 | 3 | 2 |

**A forgotten slash.** The design counted on the job's being denied. But a job that lists never names the folder, so it never met the denial. A peer now denies a listing if one of its sequences names folders, and no file or link. That is nearly the test by which `grant` adds the slash. Having `delegate --reads` list every sequence was already known to break ordinary delegations. A hint in the message of `get` would have left mounts silent. The cost: a following capability with a stray folder and no frame yet cannot list that folder. A link among the numbered folders still hides the slip.

**The search for deleted links** ran before the targets of living links were revoked. It now runs after that. It also skips a path that only a writer's grant names: a reader's grant is refused unless its path exists, so only that shows a deletion.

**The grant's check** runs beside the grant, as a capability works only once it is confirmed. The machine's kernel could not delay packets, so the round trips were counted in the command's system calls, and not timed.

## What held

- `put` under sequences with and without a slash, under their delegations, and to a receiver of a sequence: no folder under a frame's name was made or written in.
- `ls`, `cat`, `get`, the gateway and portal links beside a stray folder, with links among the frames, and with partial and on-demand mirrors. Nothing in the folder showed, in pages, checksums or `PROPFIND`. A mount [calls it absent after a listing](bugs/listed-stray-folder-seems-absent.md).
- 21 missing paths through `cat`, `ls`, the gateway and a mount, under pinned and following capabilities, with full, partial and on-demand mirrors. They had links, files on the way, and accents in both forms. No honest peer was taken for a liar. Nor when a granted folder was deleted, or became a file or a link, under a running mount.
- A folder of 200,000 files, through `cat` and Python, and after a prune. The first miss in a version took 0.35 to 0.48 s, and later ones as long as any command.
- A lived-in group of release 0.7: its unchanged folder made no version, its capabilities of numbered folders read and delegated as before, and missing names stayed missing as its folders changed.
- By reading: each changed rule of the ledger keeps its old branch for format 8, and old scopes take the same steps to compare.

Quotas, unrecorded top-ups and late removals were read and their tests run, but not tried on processes. A publisher whose quota is full can be refused on its other shares after it leaves one. It was as full before it left, and the refusal names the way out, so that stays.

## Changed tests

The seven new tests of frames and revocation that drive commands all fail on release 0.7. Of the changed ones, two had become weaker. The test of mirrors with no source no longer gave the publisher's bare word that a name is absent, which a granted path still gets. And nothing checked any longer that an unchanged folder of an earlier release keeps its hash. Both are checked again.
