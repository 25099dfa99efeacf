# A member's running mount keeps a leaf that has been replaced

Area: people. State: fixed.

It came with teams, and was never released.

## Found by

[Trying teams](../trying-people.md) with a mount and a gateway left running.

## How it showed

The issuer renewed a member's leaf. A new `cat` under the team's id was served, but a running mount or gateway said that the capability was revoked.

## Cause

The client took the leaf from its first routes, and from then on asked peers and grantors by that.

## The rule now

**A client asks the grantors only by the team's id, and they answer for the member's present leaf.** That goes for routes, status and new versions, so none of them sees a renewal.
The leaf is only for peers. When a peer calls it revoked, the reads share one question to the group, and are repeated if it names another leaf.

A revocation is still final for a running program. So three things changed in the ledger:

- A leaf whose renewal takes several entries is "unavailable" meanwhile, not "revoked".
- A renewed leaf names the versions that the first one did, so a file that was open in an older version stays readable.
- A member that is taken out is told "revoked" by the team's id. It used to be told "not yours", which a mount does not take as a reason to drop its cache.

A member that is taken out and put back did lose its access, so a mount that has heard of that must be started again.

| Option | Verdict |
|---|---|
| The mount and the gateway open the capability afresh, as the portal does | Each would need the code, and so would Python and `get --watch`. Open files would be lost |
| A revocation stops being final | Four places latch it, and the kernel's pages are dropped once |

A `put` that is under way at the renewal is still refused, and can be repeated with the same id. Renewing the team's grant itself gives a new id, as for any capability.

## Tests

`a_members_mount_and_gateway_outlast_a_renewal_of_its_leaf_but_not_its_membership` in `tests/cli/teams.rs` failed before. `a_member_is_never_told_of_a_revocation_while_its_leaf_is_renewed` is in the ledger's tests.
