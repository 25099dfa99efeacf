# A revocation follows renewals

## The problem

`renew` revokes a capability and issues one like it under a new id. Whoever kept the old id, a scheduler or a search
by path, then revoked nothing and was told of success. Three testers met this in three ways.

## The options

| Option | Against it |
|---|---|
| Refuse the old id, and name the new one | Every caller must loop, and one that renews fast enough is never revoked |
| Keep the id, and only give it a new window | A receipt for the stuck window could no longer be told from the new one's |
| Link each capability to its replacement | More state, which needs a bound |

## The choice

The ledger keeps each chain of renewals. A revocation of an id revokes it and all later ones, and its receipt and its
wait cover them all. It does not reach back: the old window is stuck, which is why it was renewed, and must not hold
up a wait for the new one.

A search for grants goes through the slots page by page, each page on a newer copy of the ledger. A renewal could move
a grant to a page that was already read. So the first record of a chain is kept while the chain is live, and the search
finds the grant there.

A chain is forgotten with its last record. One has at most 1,024 renewals, which bounds a revocation's work, and one
device at most a million that are remembered, which bounds the memory. Past either, `renew` is refused by name.

At the upgrade, chains are rebuilt from the pairs of audit rows that a renewal leaves, as far as the trail has them.
Old entries replay as they did.

## The check

`crates/ledger/tests/ledger/endings/random.rs` plays every command that ends access against grants, delegations,
top-ups, renewals that are half committed, lost answers, crashes and elections from snapshots. A model of plain lists
says whom each command named. Its peers heed no verdict, and must get no more than the receipt, or a later wait, said.
Every capability that was not named must stay live.
