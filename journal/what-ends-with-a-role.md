# What ends with a role

Partly replaced by [chains of roles](chains-of-roles.md): a removal now goes to any depth, an owner can have several givers, and [added leaves end too](bugs/added-leaves-outlast-removal.md).

## The problem

An owner can prepare for its own leaving: grant to itself, grant `--follow` to a second device, add an owner or a
mirror, or as an administrator invite another. `owners --remove` and `remove` left all that in force. No rule can tell
a second device from a colleague's.

## The options

| Option | Against it |
|---|---|
| Name what stays | It is what `remove` did. The access outlives a success unless somebody reads and acts |
| Refuse until a person chooses | Access goes on meanwhile, and a script that ends access must not fail |
| End it, unless told to keep it | A colleague may lose access, and must be given it again |

## The choice

End it.

**`owners --remove`** revokes what the leaver granted to itself, and the following grants that it made. Its pinned
grants to others give no new version, so they stay, and are named. `--keep-grants` keeps the following ones too.
It names no heir: the grants still count as the leaver's, so that a later `remove` of it ends them. They are revoked
and not frozen at their version, as those that the leaver holds already were. Both kinds are indexed by issuer and
share, so one entry hands any number to a sweep.

**`remove`** without an heir ends the roles that the leaver gave, each with what ends with it. It keeps the remover's,
a share's last owner, and a mirror if no other peer serves all of the newest version. With an heir the roles stay, and
end when the heir is removed. It goes one level down, and names the roles that those devices gave in turn: following
the chain would strip a whole group when its founder leaves. Adding a device that is already an owner does not make one
its giver, or a leaver could take every owner with it.

`owners --remove` also ends the mirrors that the leaver appointed, since a second device that is a mirror follows the share as well as any grant does. An owner that leaves
by itself keeps them in force: that is how a share is handed over. A mirror that several owners asked for, with the same paths, lasts until the last of them has left.

The ledger stores who gave each role. The audit trail would not do: a device can push its own rows out, and rows name an
invited device only by a name that may be used again. At the upgrade the trail and the mirrors' sponsors are all there is.

One entry judges at most 256 roles, and the client repeats the removal while any is left. So a removal that is
interrupted has revoked the device, and may have roles left, which running it again ends. It has not reported success
by then. Doing the slices in the leader would need a third kind of unfinished command, for a case that is rare. Each
role is judged once, so a repeat by another administrator does not end the first remover's.

## Top-ups

A top-up gives reads as a grant does, so it ends when a grant would: all of them at `remove`, and at `owners --remove` those of
capabilities that the leaver holds or that follow.

| Option | Against it |
|---|---|
| Revoke every capability that the leaver topped up | One helpful top-up would end the studio's job |
| Take back as much as is free | Units that were delegated or lie on a peer come back later, and would be the leaver's gift |
| **Take all of it back if that much is free or [on peers](bugs/idle-top-up-revokes-job.md), and otherwise revoke** | Chosen. A count with less has used up what the others gave |

Children are judged first, since their units return to their parents. A renewal hands the record on. One entry lowers at most 32,768
counts, and revokes the rest by a sweep. A higher limit on leaves stays: it gives no read.

## What is left

An administrator that loses the role can get it
back only by joining again.
