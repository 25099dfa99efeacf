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
