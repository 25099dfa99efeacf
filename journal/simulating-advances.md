# Simulating advances

An advance is the one grant that a peer spends before it is logged. Its rules matter only when a leader falls with
advances in flight, while the count is large enough for credit and the links are short.

## What was added

A third of the seeds have links of 1 ms, and two holders that hop between peers in bursts of up to 16 on counts of up to 1,500.
The fault `StrandedLeader` cuts the leader off from the other grantors, alone or with some peers, while it goes on
advancing. The leader or a peer may then die or pause.

## The bound on forfeits

The old checker allowed a window for each leaf at each ended run that had served it. That failed 2 of 200 seeds, rightly by its
own rule: a dead run forfeits the credit of every busy leaf of the share, whether or not it served that leaf.

Allowing a window for each ended run and leaf would have hidden real losses. So `advances.rs` follows the rule in `credit.rs`
from the wire. Credit may be forfeited only if a near run asked in that epoch, the epoch ended, and the run died before a later
leader logged a batch of it. A run that was replaced within the epoch excuses nothing. It cannot see an enrolment end for idleness,
so there it is looser than the ledger.

Its first version took a higher run id for a later run, and failed 1 of 2,000 seeds. Run ids reuse slots. It now counts processes.

## Planted bugs

| Bug | Seeds that caught it, first try (of 80) | Now (of 100) |
|---|---|---|
| Advance uncommitted credit | 13 | 16 |
| Book no claims | 28 | 20 |
| Free orphaned credit without waiting for its witnesses | 30 | 26 |
| Free a dead witness's credit | 8 | 7 |
| Forfeit a live witness's credit | 34 | 33 |
| Book claims without a seal | 0 | 5 |
| Take an old leader's advance | 0 | 2 |
| Advance before the enrolment commits | 0 | 1 |

Each of the last three needed aim:

- **The seal.** A forged claim harms an honest peer only if it wins a race for the same credit. The liar now claims on a line
  that it never asks for, and then asks for that line's total. Anything but zero fails the seed.
- **The old advance.** It does harm only between the peer's claims and its next grant. The fault now holds the old leader's
  notices back until the peer has spoken to the new one.
- **The enrolment.** Every busy peer is enrolled already. Cutting the leader off when a restarted peer began to serve caught nothing in
  100 seeds. Cutting it off at that peer's first request for units does, though rarely.

The 15 older bugs are all still caught. Two of them passed the first 100 seeds, and fell to 1 and 4 of the next 300.
