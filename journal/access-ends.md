# Access that outlived its end, and answers that left things out

A check of release 097e837 reproduced five faults around the promises. Each now has a test.

## Grants of what nobody holds

With the publisher lost and its mirror a version behind, `grant` succeeded, and the capability could read nothing: even an
unchanged file needs the new version's manifest.

| Option | Why not, or why |
|---|---|
| Fall back to the latest version that is held | Delivers replaced files in silence |
| Work it out from `next_version` | It is 3 both for a mirror that completed version 2 and for one that was appointed at 3 and has nothing |
| Ask the peers when granting | A peer that is only stopped would block grants, and a probe shows one file and not the version |
| Keep the versions that each mirror reported complete, and refuse the rest | Chosen. It also keeps each version's date, so an older file never looks newer in a mount |

The ledger knows only reports. A mirror that loses an older version while it works on a newer one still counts as holding it.
The ledger cannot tell that mirrors of single folders add up to the whole share, so such a grant must name the folders.
At the upgrade a mirror holds what its last report calls complete, and the version before its next if it had a capability to copy that.

## A report that widened access

"Complete, version 0" set the first version that the mirror may copy back to 1. That number now only rises, except by an owner's appointment.

## What a removed device granted

The audit row of a grant names who made it, but finding one device's grants so means reading every grant's row, and a row cannot
pass to an heir. The ledger now indexes grants by the device that answers for them. A renewal keeps that device: otherwise a leaver's
grant would survive once an owner had renewed it, and an owner's would end because a leaver had.

The mirrors and owners that a leaver added to a share with other owners stay. Dismissing those mirrors would cut off other owners'
capabilities just when a server has been lost. The receipt names them, from the audit trail.

## The audit

Rows were matched by their capability or its parent, so reads two delegations down were in no total. Rows are now matched by
their whole lineage, which is followed through the rows themselves once records are collected.

A row for each revoked descendant would let one revocation push a million rows into the trail. The query instead makes up the
descendant's row from its ancestor's, and shows nothing of the ancestor's holder or paths.

A count's `forfeited` includes its pooled descendants', so it cannot be summed over rows. Each leaf's own forfeits are kept apart.

## Renewing

Moving the children to the new capability would keep jobs running, but a capability has one parent, and revoking the old id would then
leave them live. So `renew` refuses while any is live. A holder gets a new window, and keeps its jobs, by delegating a pooled child to itself.
