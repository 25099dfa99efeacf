# Checking advances

The rules are in [advances.md](advances.md). These searches replace the refill tables of [models.md](models.md).

## The model of the rules

No search found a hole. Window 2, count 3, two peers, any amounts, a deposed leader that carries on.

The first draft had 14 M states for a liar and 3 batches, and 0.5 to 2.9 M with only 2 batches. The liar's search now has 168 k.
These changes were made together, so their shares are not known:
- Notices are a queue with loss, not a set. A peer ignores any notice with an older serial, so the set's extra orders did nothing.
- A peer spends only as it reports. The properties count what it holds as served, which is the worst case.
- A deposed leader keeps only the sum of its uncommitted top-ups and enrolments, and is dropped once it can reach no peer.
- Notices that can raise no total and end no claim are dropped. The liar hears everything at once.

The draft took decreases from the newest top-ups, always enrolled a run, and never returned idle credit. The model now does as the allocator does.

| Batches | Elections | Also | States |
|---|---|---|---|
| 3 | 1 | A liar | 167,603 |
| 3 | 2 | | 347,790 |
| 3 | 1 | A revocation | 558,869 |
| 3 | 1 | A death | 664,250 |
| 3 | 1 | Idle credit or enrolment ended | 988,289 |
| 4 (ignored) | 1 | | 1,944,706 |
| 4 (ignored) | 2 | A liar | 6,058,712 |
| 4 (ignored) | 1 | Idling | 14,595,814 |
| 3 (ignored) | 1 | Revocation, death and idling | 15,438,372 |

The ordinary tests took 6 s side by side, and the ignored ones 215 s on 5 threads, at a load of about 100.

| Rule left out | Breaks | Steps |
|---|---|---|
| Only committed credit | The window covers what a peer holds | 5 |
| Only a committed enrolment | The same | 6 |
| Seals | The same | 5 |
| No advance from an earlier leader | The same | 5 |
| No advance after a gap | The same | 5 |
| No claim of a logged batch | No unit is charged twice | 8 |
| A dead run's credit is forfeited | Promise 3 | 5 |
| The receipt counts old credit | Promise 2 | 5 |

Not modelled: several leaves, pools, parking, and a batch that spans two entries.

## The production Allocator, Ledger and Budget (refill model)

No search found a fault. The ordinary ones took 22 to 49 s side by side. Searches with an election start with credit and both peers enrolled.

| Search | Count | Bursts | Batches | States |
|---|---|---|---|---|
| A revocation | 1,000 | 2 | 4 | 25,564 |
| The count runs out | 50 | 3 | 4 | 13,898 |
| Two pooled leaves | 50 | 2 | 4 | 1,648 |
| A pause | 1,000 | 2 | 4 | 25,134 |
| The reader leaves | 1,000 | 2 | 4 | 10,856 |
| A restart or a copy | 50 | 2 | 3 | 13,558 |
| The same, and a revocation | 1,000 | 2 | 2 | 22,166 |
| An election | 1,000 | 2 | 4 | 67,307 |
| An election and a revocation | 1,000 | 2 | 3 | 60,281 |
| An election and a restart or copy | 1,000 | 2 | 3 | 185,933 |
| Longer, with a reader that leaves (ignored) | 1,000 | 3 | 5 | 613,874 |
| Pause, restart and revocation (ignored) | 50 | 2 | 3 | 1,265,932 |

Planted bugs, in steps: grant before commit 8 and 8, reuse after a restart 6, 64 for each peer 9, reclaim on a timeout 6, no claims 7.
Two searches at first never ended: each repeat of an ended run's batch takes an empty entry, whose serial made a new state.

20,000 random histories passed with a steady leader, and 20,000 with leaders that lag and fall (8,408 of those had claims).

## What was wrong

None of it spent a unit twice. The searches found none of it.

| Found by | Fault | Fix |
|---|---|---|
| An old story | A refused line counted as running low and ignored its back-off: 2,503 reports where under 40 are allowed | A refused line never runs low |
| An old story | At 40 ms, 847 of 3,000 steady reads waited. The line trusted a want that the window had cut short | After 8 settled units it goes by what it was granted. Now none waits |
| An old story | Announcing one read fetched nothing: half of 1 was 0 | Round up |
| An old story | A cut-off peer took 75 ms to refuse, not 50 | 50 ms plus two refills |
| Reading, then a story | `Exhausted` waits for its commit, so it can arrive after a later request was parked. The peer forgot the line, and the later grant stayed out until the run ended | A refused request is withdrawn before its line is forgotten |
| Reading, then a story | A peer that stopped cleanly as its leader fell counted as dead: 48 units of every busy leaf of its shares were forfeited | `Batch::closed` ends the enrolment, and the peer waits for that commit |
| The histories, seed 120, and the ledger's own tests | Credit of no units on a revoked descendant failed the ledger's check | In revoke.rs |

## Left as it is (from reading)

- While reads are parked, a run probes every 75 ms or so, and each probe commits an entry. The last release asked every 250 ms to 1 s.
  The back-off resets whenever `logged` rises, which the probe itself causes.
- A crash of any enrolled peer around a change of leader forfeits the credit of every busy leaf of the share, even of leaves that it never served.

## The review of the ledger

- Credit of no units stayed on a revoked descendant, because the search for credit followed outstanding units. check() then failed, so a snapshot taken then would not have loaded.
- A line could pass MAX_TOTAL while open. The allocator then sealed advances whose Grant step did nothing.
- Terms of many large scopes made a notice larger than a frame. Outbox::send now splits by bytes too.
- 12 planted bugs in credit, claims and waking: the stories catch all 12, the random histories 6 (256 cases). The first draft of the tests missed two (a logged advance claimed again; a claim after a lost grant).
- The leader's copy never noted its last entry, a line that was both open and parked counted twice, and a held update counted as one byte toward the limit on what is uncommitted.
