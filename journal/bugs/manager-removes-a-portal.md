# A manager can end owners' links by removing their portal

Area: people. State: fixed.

Found by [trying teams](../trying-people.md), before their release. A manager may remove a member only if that ends nothing outside the team. The list of what counts was written before portals were.

| A manager cannot remove a device that | Verdict |
|---|---|
| has run a portal | Any member may start one, so a stolen laptop could put itself out of its manager's reach |
| holds any link | The same: a member can delegate to itself, and make a link of that |
| holds a live link that is a grant | Chosen. Only an owner can make one, as only an owner can appoint a mirror |

The test is `a_manager_ends_no_owners_link_but_a_member_cannot_hide_behind_its_own`, in the ledger's tests.
