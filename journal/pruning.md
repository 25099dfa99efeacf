# Pruning and unsharing

Versions piled up in libraries and on mirrors, and a share could not be ended. Deleting must never take what a live capability names, although
mirrors may be away for weeks and grants and publications go on meanwhile.

| Option | Why not |
|---|---|
| The owner sends mirrors a list of roots to delete | A list goes stale when a root is published again, and the owner does not know the versions of other publishers |
| The ledger stores every version | It grows with each publication, and `--watch` makes two a second |
| Mirrors always delete what the ledger does not keep | After a restore, a mirror may have the only copy of versions that the ledger never heard of |

The ledger answers one question: which versions are kept? They are the recent ones, those that mirrors hold, and those with a live grant. `prune` only
shortens the first two lists, and marks each mirror's copy as due. A version that is not kept cannot be granted, so the answer stays safe however late it is used.
Only publishing brings a root back. A mirror then fetches it again, and at an owner a lock keeps `share` and pruning apart. The answer is paged by root,
since an offset would skip a version when an earlier one left.

Live grants are counted for each root in an index that is derived and not stored, so no entry scans a share's capabilities. The ledger remembers 16 replaced versions,
which is why `--keep` stops at 16. Mirrors at first held only their last 16 too; they now [hold versions for days](keeping-versions.md).

An ended share keeps its record, because share numbers are places in a table and devices file their copies by name. Its mirrors stay appointed until they report
that they have deleted their copies, so an idle peer still asks one question a round. A restore drops those appointments, as the share may have been published again
after the backup.

The options were weighed by reasoning, and nothing here was timed.

## The last copy

An independent check of 727ece5 lost work in three ways. `unshare` took a mirror's copy when the publisher was gone. `prune --keep 1` kept only a version that nobody had.
And after a restore, a mirror went back to the backup's version, so that a takeover shared old files and `prune` deleted the later ones.

| Option for `prune` and `unshare` | Why not, or why |
|---|---|
| Always ask for `--last-copy` | Old bytes are always last copies, and deleting them is what `prune` is for. People would type the option by habit |
| The ledger refuses | It knows that a publisher was removed, but not that its machine or its folder is gone |
| Never prune a mirror's latest whole version | A mirror with no room for two versions could never catch up |
| **The command looks for another copy: in its own folder, at a publisher that answers, or at a mirror that answers** | Kept |

At first a publisher that answered was believed, though its folder might be gone. The [sixth audit](sixth-audit.md) lost a copy that way, so the publisher is now asked to look. A program that sends the command through the client library gets no check. A mirror that was away
carries out a request that was safe when it was made; its `newest` tree outlasts a `prune`, but not an `unshare`.

A restored ledger cannot keep versions that it never heard of, so the mirror has to. When it meets a new group whose newest version is not its own, it records that.
It cannot tell later work from being behind, since it stores no version numbers, and so assumes the worse. It waits until an owner shares again. If that version lacks any of its bytes, it
hard-links its whole copy into a folder that no command deletes. Renaming the copy would have fetched the share again, and keeping the version in the library would have needed ledger state to ever release it.

A full mirror freed nothing for two reasons. Pruning first made a lock file, which a full disk refuses. And the tree's hard links kept a pruned version's files until the next version
was whole, for which there was no room. The tree now goes in that case, but only while the publisher answers.
