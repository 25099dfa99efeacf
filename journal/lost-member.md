# A member that knows no other member

## The problem

The simulation found it once it was allowed to replace all founders but one: 2 of 1,000 seeds stopped for good.
The last founder, A, came back with an old home, which named only removed members. A grantor accepts only the keys
that its own disk names, so A refused the present members D and E. D had rebooted, and with no leader it must hear from
every member before it votes. So D waited for A, and E alone was no majority. The status advised `grantor add`, which
began with a query that needs a majority. No promise was broken.

A needs no old disk for this. It is enough that it was off while the others were replaced.

## Options

| Option | Verdict |
|---|---|
| A believes any key that names the group and offers a newer log | No. The group's id is no secret, and a roster decides who may write the log |
| Members keep a token from each other member, and show A its own word | Not built. A may never have met the present members, and the tokens would need a stored form of their own |
| A gives its report to any grantor of the group, and trusts nobody new | Built |
| `grantor add` sends the administrator's stored roster when there is no majority | Built |

The report is all that D needs. It holds keys, addresses, a term and a position, and no part of the ledger. D dials
A by its key, so the report is as trustworthy as any other. With it D and E form a majority with nobody's help.

Such a report always says that A is recovering. A may well be at work on its old members' behalf, but it would give E no
vote. If it said so honestly, D would count A toward an election, and wait for that election for good.

The report does not bring A itself back, since A has no way to check what a stranger says. That takes the one key that its
operator named with `--founder`. In a group of two the majority needs A, so `add` has to reach it without one. A stored
roster may be old, but it names only keys that were once members, as an old home does.

## Tests

`an_old_home_that_knows_no_present_member_does_not_stop_the_others` and
`a_member_that_the_majority_needs_can_be_added_again_without_a_majority` both failed before the change.

The simulation now removes all founders but one. After the storm its administrator runs `add` only for a member whose
stored roster leads to too few of the others, so a member that could recover alone still has to. Removing the last founder
too stalled 2 of 200 seeds, with a healthy group. A device that was away all that time knows no present grantor, which is the
case for `grantor locate`, and the simulation does not have that command.
