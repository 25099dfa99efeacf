# A member's running mount keeps a leaf that has been replaced

Area: people. State: open.

It came with teams.

## Found by

[Trying teams](../trying-people.md) with a mount and a gateway left running.

## How it shows

The issuer renews a member's leaf, or an administrator takes the member out and puts it back. A new `cat` under the team's id is served. A mount or gateway that was running says that the capability was revoked, until it is started again.
`scripts/known-bugs/reading/members-mount-keeps-old-leaf.py` shows the renewal.

## Cause

The client's routes take the leaf from the first answer and never change it. The scheduler and the stream of versions go by that leaf too.

## Why it is open

An ordinary capability's mount must also be started again after a renewal, as its id changes. To carry on, a revocation would have to stop being final for a running program, which no late change should touch.
The portal has the safer shape: it asks which capability stands for its link now, and opens that afresh.
