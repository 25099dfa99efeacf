# A successor inherits a part of its window

## The problem

A revocation of a team's grant leaks at most a window for each leaf and place. What a leaver has on a dead peer counts toward that. So in a full fleet with `--leaves 1`, [its successor got no leaf](bugs/dead-peer-keeps-a-nodes-place.md), though other peers served.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Leave out the leavers' units | Devices that come and go could raise the leak without bound |
| Have the guide say `--leaves 2` | It doubles the leak, and lets nodes delegate |
| Bound the sum of the team's windows | The first successors take all the room, so it needs recalls and a queue across leaves |
| Narrow a new leaf by just what does not fit | Four leavers with 48 units each give the first successor 64, and the others none |
| Spread the leavers' units over the free places | Chosen |

## The rule

A new leaf inherits an even part of the units that no other has inherited. It inherits less if the other free places could take 48 each, so a team with room to spare sees no change. The ledger clamps every grant, credit and allowance to the rest of the window. The allocator treats the inherited part as a silent peer's.

All windows of the team are whole again once no unit is out under its revoked leaves.

## What it costs

A successor reads as slowly as the leaver would have, with 16 units after one dead peer. Its window does not widen while only some of the units are settled, or when the grant gets more leaves.
A place is still refused if its whole window is out. `show` counts every window as whole, so its worst leak can be too high. The limits above a capability that was delegated to a team count them so too.
