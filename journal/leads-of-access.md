# The leads on access and the ledger

What became of the testers' leads, and of the known issues that had no script.

| Lead | What was tried | Result |
|---|---|---|
| A grant of frames reads inside a folder | Played on release 0.6 | [Mended](bugs/frame-grant-reads-a-folder.md) |
| A leaver's owner leaves pinned grants | Tests | [Mended](bugs/leavers-owner-leaves-pinned-grants.md) |
| A failed `receive`, `limit`, `invite` or removal takes effect later | Tests | [Mended](bugs/late-setting-undoes-a-later-one.md). An undecided command can still take effect if nothing has contradicted it, which no protocol avoids |
| So does a failed `grantor add` | Read only | No bug. `grantor remove` bars the key, whether or not it was a member |
| `revoke --path` misses a link's earlier target | Tests | [Mended](bugs/revocation-misses-a-links-earlier-target.md) |
| A former owner under 0.6 whose removal has left the trail | A test with two million rows | [Mended](bugs/former-owner-of-0-6-keeps-team-access.md) |
| A Python lender's loan | A test and a script | [Mended](bugs/killed-lender-keeps-its-loan.md) for a lost majority. [Open](bugs/lost-lender-keeps-its-loan.md) for a lost machine |
| Unpaid fetches | A test | [Open](bugs/unpaid-fetches-have-no-bound.md) |
| `renew` strands reads | A script | [Open](bugs/renewal-strands-a-paused-peers-units.md) |
| A member's `revoke`, `top-up` or `renew` gets wrong advice | Played on release 0.6 | [Mended](bugs/member-is-sent-to-the-holder.md) |
| A team's automatic name looks like another | Played | [Mended](bugs/members-name-looks-like-another.md) |
| With a tight `--leaves`, a delegation just after a revocation is refused | Played 6 times with `--leaves 2` and a busy reader | It never showed. Beside a silent peer the refusal is the bound on the leak |
| A full quota refuses a second owner's `grant --dry-run` | Played once | Already mended |
| A revocation and a renewal in one entry are linked in the audit | Read only | Not settled. It needs one sender, holder, parent, entry and millisecond, and a record that has been collected |
| A removed administrator's spare device stays in its team | Read only | No bug. Membership is no role, and the guide says that the devices stay members |
| A former owner reads by its pinned grant to its team | Its test passes | [Already mended](bugs/former-owner-keeps-access-through-its-team.md) |
| `remove --wait` goes on counting a job whose debt is open | Read only | No bug. [The leaver's units can be read until the debt is paid](bugs/later-top-up-pays-debt.md), so a wait that ended would be untrue |
| An old or empty grantor that knows no running member waits for `grantor add` | Read only | No bug. It has no key that it could trust, and its log names the command. That a move can need `--vouch` twice was not tried |
| `remove --team` holds the group for 2.3 s at 960,000 capabilities | Read only | Still so. One entry lists all that the members hold outside the team's grants |
| `revoke --holder` stores a row for each of the team's grants | Read only | Still so, in one entry. It was not timed |
| A late member finds no leaf, or a leaver's window is on silent peers | Read only | Both refusals keep the issuer's bound on a leak. See [the open bug](bugs/second-delegation-denies-a-team.md) |
| A full quota denies a member's 1,025th team grant | Read only | No bug. Without some bound, a member could fill the grantors' memory |
| A readmitted device's mounts stay revoked. A stopped line blocks a live leaf. A lagging follower starves a reader. Pooled children exhaust `--passes`. Full disks at the grantors. The portal's leads | Nothing | Not looked at |
