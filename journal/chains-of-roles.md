# A role stands while a chain of givers backs it

## The problem

[A removal went one level down](what-ends-with-a-role.md). A contractor added its second device as an owner, that one added a third, and the third read on after `remove`.
The opposite was wrong too: an owner that the studio had added as well ended with the contractor, as only the first giver counted.
Both came from one fear. With several givers and no search, two devices of the leaver keep each other.

## The options

None but the last was built. Each was dropped for a history that breaks it.

| Option | The history that breaks it |
|---|---|
| Count givers, and end a role with its last | The second and third devices add each other |
| Store with each role the sets of devices that it rests on. A removal then needs no search | The studio confirms the second device later, and what that had given still ends. So does all that the remover gave, if the founder leaves |
| Search only through roles that are in force | The second device resigns before the removal, and nothing links the third to the leaver |
| Hand a resigning owner's gifts to its own givers | The contractor adds a device and resigns. That device is now the studio's gift |
| Keep one node for each device, in force or not | The second device resigns and the third adds it again, which replaces the leaver as its giver. Keeping the old giver is no better: a leaver can then bring back an owner that the studio dismissed |
| Keep every past ownership apart | Exact, but two devices that take turns to resign grow the ledger without bound |
| **Keep two nodes: the latest ownership, and all earlier ones merged** | Chosen |

The merge errs in one way. If a device has been an owner three times, what it gave the second time also rests on whoever added it the first time. That device could have given the same roles then, so it gains nothing.

## The rule

A device gives a role by a role of its own. A role is *backed* if a chain of givers, none of them removed, leads to a root: the founder, or a share's creator.
A removal reviews each gift of the leaver. If the role is no longer backed it ends, and its holder's gifts join the queue. Administrators come before owners and owners before mirrors,
so no mirror is dismissed because a publisher that is about to end has a copy. The search runs backwards from one role, so a removal can stop after any slice, and a cycle needs no case of its own.

| What stays | How |
|---|---|
| The remover's roles | It takes the leaver's givers. Were it made a root, a leaver's third device could cut the chain by removing the second |
| A share's last owner | The first to be judged becomes a root. That is the nearest to the leaver, and not the deepest |
| What `--transfer-to` passed on | It rests on the heir's membership alone |

The old reason for one level was that a founder's removal would strip the group. It now does, but for the remover and all that the remover gave. `--transfer-to` is the way for a trusted device to leave.

## The upgrade

Format 6 has the givers, so chains that it recorded end at any depth. It also has roles with no chain: second levels that its removals left, and cycles made by adding a former owner again.
Left so, anybody could end such a role by giving it again and leaving. The switch therefore follows each of them up to where its chain stops, and makes that a root. A restore does the same for administrators that it demotes.
So what an earlier removal left stays until its own giver is removed. Format 6 did not record a second giver of an owner, and that cannot be recovered.

## Checks

| Test in `crates/ledger/tests/ledger/endings` | Cases | Failures |
|---|---|---|
| `random.rs`: every ending against a model that works out all chains afresh, with reads, renewals and elections | 15,000 | 0 |
| `random_roles.rs`: administrators, heirs and restores against the unmerged history, which says what must stay and what must end | 60,000 | 0 |
| `random_roles.rs`: histories of format 6 through the upgrade or a restore | 3,000 | 0 |

With format 6's rule put back, the first two fail. The rule and its state take about 350 lines. The old rule stays for replay.

## What is left

The pinned grants of an owner that ended with the leaver stayed at first, and [now end too](bugs/leavers-owner-leaves-pinned-grants.md). An administrator can pass any roles to an heir before it is removed, and the audit trail shows that removal.
