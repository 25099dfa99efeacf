# Dates in the mount, and files that come back

The version's date in the mount was replaced: see [true copies and cheap versions](true-copies.md).

## Dates

A version keeps no times, so the mount drew each file's date from its hash. That told tools *that* a file had changed, but
`cp -u` and `make` ask whether it is *newer*, and a random date often is not. They exited 0 and left old bytes.

| Date of a file | Why not, or why |
|---|---|
| From its hash | Changes with the bytes, in either direction |
| The time of mounting | Not stable, and an old version that is mounted later looks newer |
| The time of the grant | A renewed or repeated grant of an old version looks newer |
| Its real modification time | Needs a new manifest format, and an owner can put a time back |
| The version's number, added to a fixed date | Rises, but is older than any output that `make` has built since |
| **The time of publishing, and at least 2 s after the last version** | Kept |

The grantors' clocks only place the date near the truth; the order comes from the log. The step is 2 s because FAT keeps no
finer times. Milliseconds are kept, as a date that is rounded down can fall before an output built from the last version.

The date belongs to the grant, not to the root hash. A folder that is changed and changed back has its first root again, and must
still look newer than the version in between.

The price is that unchanged files look newer too, so `rsync` from a new version reads them all again. Before, it read only the
changed ones. `get --replace` compares hashes and has no such cost.

Format 2 has no dates, but a grant was always for the newest version. So the conversion sorts the grants by their audit rows, and steps
the date whenever the root changes. A renewal is traced back to its grant through the audit trail. If those rows were dropped, it counts as a new grant.

The gateway and Python show no date, so no tool can be misled there. The gateway ignores `If-Modified-Since`.

## Withdrawn files

Any failed read used to leave a note that refused the file until it was shared again. That made three different things look like rot:
a file that was away for a moment, an I/O error, and an old version's file that the owner had overwritten on purpose.

| Option | Why not, or why |
|---|---|
| Notes expire | A timer, and a rotten file's alert would come and go |
| Notes never refuse a read | Safe, as every read is checked. But a good read of one block would say nothing about the bad one, so the alert could not clear |
| Rehash when the file's stamp changes | Hours for a large file, and an I/O error that passes changes no stamp |
| **The note holds the range that failed, and lasts until that range verifies** | Kept: one rule for all causes, and at most 1 MiB to check |

Listing the notes checks them too, so an alert clears without a reader. The listing stops checking once 64 are confirmed: the alert is true by then.

An old version's file is not damaged if the newest version differs at that path, and either uses the same folder or the file is gone.
A mirror keeps each version in its own folder, so rot there still counts. The rule cannot tell a mirror's file that is away from one that
was deleted, if only an old version has it. Such a read gets exit 7, and the next one works.

## Exit 6 or 7

The client already ranked an unreachable peer above a corrupt copy, so a *killed* mirror gave 6.
One that was stopped cleanly ends its run, and routes name only running peers, so the client never knew of it. Adding stopped peers to every
routes answer would cost a pass over all appointments on a hot path. The client now asks for them only when it is about to say "corrupt".
