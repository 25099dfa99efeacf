# What a mirror claims of earlier versions

Partly replaced by [wanted-versions.md](wanted-versions.md): a mirror may now copy any granted version.

The ledger credited a mirror with each version that it had once reported complete. Reports were only ever about the newest, so nothing could take an earlier one back.

| Option | Verdict |
|---|---|
| Forget all claims at a restore | Mends one case of two, and `prune` would then delete versions that are whole |
| A mirror withdraws a claim for good | A disk that is not mounted would end every version. The ledger would no longer keep them, so a `prune` would take the rest |
| **A mirror marks a version damaged, and may take that back** | Kept |

A damaged version counts as no copy in `versions` and `grant`, but stays kept. The mark also lets the mirror grant itself a capability for that version, for the paths that it has held. One that the
library no longer has, and that no peer can give, is dropped.

| When | What is checked |
|---|---|
| An attempt that starts afresh, as after a restore or a failed read | That each file is there. Withdrawn files are read |
| A new version, on a mirror that has adopted a folder | That each file of the version before is there, and if not, of all. Those that were saved again are read |
| `mirror verify` | Every file is read, once however many versions have it |
| The background pass | The same, slowly. It asks for a verification if it finds damage |

A version that a mirror missed, and could not copy while its source was off, [is marked in the same way](bugs/missed-version-not-retried.md). So one repair, with one timer, serves both.

A first draft let a mirror copy any version that it was credited with. An existing test showed that it could then report a version from before its appointment complete, and read it. From format 6 on such a report earns no credit.

## Costs and limits

- `mirror verify` and the background pass read the files of earlier versions too.
- A file that many versions have is repaired version by version. An attempt gives up after eight failures.
- `mirror verify` fails when a version loses a copy, and passes when it is repeated, [unless a holder needs that version](bugs/verify-passes-damage-found-first.md). Otherwise a mirror of an adopted folder that is updated in place could never pass.

None of this was timed.
