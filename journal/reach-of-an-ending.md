# An ending works out its reach once

## The problem

Testers showed over a dozen ways in which access outlived a command, or its receipt was untrue. Most had one cause: the effect, the receipt and the wait each searched the ledger by a rule of their own. Teams, renewals and debts had been added to some of those rules only.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Add each missed case to the wait's search | That is how the rules drifted apart |
| Store the busy leaves of each command | A lowered count stays live, so its busy leaves change while the wait runs |
| Gather one reach, and store its tops that have units out | Chosen |

## The rule

Each rule that ends a role adds to one `Reach`: capabilities to revoke, and counts that it lowered. One function widens those by all that they replaced. A removal records the result with the removed device or team, and its receipt is simply the wait's first answer. A team's reach includes those of its earlier leavers.

The reach is gathered while the roles end, so it cannot judge a manager's permission beforehand. A manager is refused for any device with a role outside the team. What remains is all that the device holds, and the check goes through just that.

### An owner in a team

A former owner is shut out of its team's capabilities that follow, or that it granted. Its top-ups of the team's capabilities are taken back, as its own would be. With `--keep-grants` the team keeps them, and the device is shut out. Revoking the team's grant would have stopped every other member for one device's sake.

### A debt that was served

When a peer reports that it served units which a count owed, the count pays with free units, such as another owner's later top-up. If it has too few, it has used the leaver's top-up, and is revoked. The report comes in the middle of a batch, so the revocation takes the next slice. The wait gets no answer in between, and then covers that revocation too.
Units that were forfeited are still written off. So is the debt of a capability that has since been renewed: a peer that returns after weeks should not stop the job that replaced it.

### Large removals

The group ends the roles a slice at a time, and answers after the last. Before, the sender repeated the command, so a killed `remove` left roles in force and `leave` had to do everything in one entry.
The remover can now be removed between two slices. If no backed administrator is then left, the oldest takes its place.

### Leaving

A leave has no remover, so no role stays for that reason. It is refused only if no administrator would remain. Refusing every leave that ends a role would trap the leaver. The answer names the first page of roles, since a removed device may ask nothing.

## What the random histories found

`endings/random_waits.rs` plays endings against a model of the manual's rules. It found three holes in my first version:

- A wait on a member's leaf missed the leaves from before a renewal of the team's grant, though the receipt had them.
- A wait missed the earlier ids of a capability that was revoked for an overdraft.
- A receipt missed a leaver's top-up on peers, if another command had already revoked the capability.

The last two did not show in my first runs of 256 histories.

## What it costs

- A window that a renewal left at a dead peer now holds up every `--wait` for that capability, until the peer returns or is declared destroyed.
- A founder on whom all administrators rest cannot `leave`. Another administrator removes it.
- A member that has delegated outside its team can be removed only by an administrator.
- Removing a team looks at every remembered member of any team, and a manager's removal at all that the device delegated. Both take one entry, and were not timed.
- The rules are part of format 8. Entries of format 7 replay as they did.
