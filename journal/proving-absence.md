# Proving that a name is absent

## The problem

Every byte and every entry came with a proof, but "no such name" was a peer's word. The client asked a second peer, so [the only peer that answers, or two liars, could hide a file](bugs/lying-peer-hides-a-file.md). A player takes a hidden frame for the end of its shot.

Three rules bound the answer. A request that fails costs nothing. A page of a listing costs a unit. And nothing may show a name outside a capability, or confirm a guess at one.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Why not |
|---|---|
| List the parent folder | A failed request would cost a unit, which breaks exact counts |
| Show the two neighbours in the folder's tree | It needs no new format, and works for every stored version. But a leaf's hash opens only with its name, size and hash. So a holder could walk a whole folder for no unit, and a revoked one too, at a peer that has missed the revocation |
| The same, free only a few times for each unit | It needs a new count in the peer's budget, and past it a failure costs a unit |
| Order the rows by a verifiable random function of their names | It would serve folders that are partly in scope too. It takes a curve operation for each name whenever a folder changes: some seconds for a delivery into a folder of 100,000 frames |
| **An index of keyed hashes of the names, under the folder's summary** | Chosen |

## The design

Each folder's names are hashed under its key into buckets of 8 to 16. The top of a tree over the buckets goes into the folder's summary. The tree of rows is as it was, so proofs of reads did not change, and a whole page grew by 32 bytes.

A refusal carries the opened summary, one bucket, and the folder's path proof. For a folder of 500 frames that is under 1,200 bytes. It shows the number of entries and no name. It does confirm guesses at names, so it goes only to a holder who may list that folder, and who could already test a guess for free.

The client believes a proof at once. So a missing name takes one request, where it took two, and never waits 0.75 s for a second peer that is off.

A peer stores only the index's top, and makes the rest when a name is first missed. That is counted as 12 bytes a row.

A first `share` of 100,000 small files in 100 folders took 1.64 to 1.87 s with the index, and 1.92 to 2.18 in release 0.7. An unchanged one took 0.41 to 0.47 s, against 0.39 to 0.52. [Those builds](what-trust-cost.md#commands) differ in more than the index.

## Stored versions

Their roots are fixed. A folder of release 0.7 or earlier has no index, and the peer proves just that by opening its summary. The client then needs [a grantor's word](#a-grantor-as-witness). A liar cannot pass a new folder off as an old one, since the two summaries hash differently. Nor can it name an old folder further up: an old folder's hash holds only old folders.

A folder gets its index when it next changes. We first gave one to every folder that `share` read. That would have changed the hash of unchanged folders, and so broken the mending of a damaged record, which finds the same folder by its hash. Our second guess, to reuse the earlier folder's key, failed in just that case, as a damaged folder has no key to read. So the builder asks the parent's row whether the folder's hash without an index is the old one.

Two tests had relied on the present program computing an earlier release's roots. One now publishes the stored versions, and the other shares under a new name.

## A grantor as witness

The index left three cases: a granted path itself, a listing of a folder that is partly in scope, and a folder of release 0.7. The only peer that answered, or two together, could hide a file in each.

| Option | Why not |
|---|---|
| Take every such denial for a lie | [Built and reverted](bugs/lying-peer-hides-a-file.md#a-failed-attempt). Granted paths can really be missing |
| Call one peer's denial "unavailable" | A laptop that is off, with one mirror, could no longer play a range with a gap. Two liars still win |
| A secret for each share, from which the grantors give a holder the keys of its own paths | It changes the ledger, every publication and restores. It proves one name at a time, so no listing, and nothing in a stored version |
| A tree over public hashes of the names, with hidden leaves | Each proof shows an empty part of that tree. A range of a million missing frames would map it, and so confirm guesses |
| **Show the two neighbours to a grantor** | Chosen |

The other rows were not built. We had turned down the neighbours because the holder must not see them, and had not asked who else could check them. The grantors are trusted, and can already sign for a peer to pass on.

A folder's rows are sorted, so two adjacent rows show that no name lies between them. The peer sends a grantor the rows around each gap in which a granted name would lie. The grantor checks them against the root, and signs how many granted names fall into those gaps. It needs no ledger for that. The holder gets only the count. Nothing that is stored changed, so it works for every release's versions.

A read needs a count of one. A listing needs as many as it lacks: its entries are proven present and the count is proven absent, so together they can reach the scope's size only if both are true. A range that lacks four billion frames takes a few rows.

One proof has 256 gaps at most, and names where the next starts. Our first cursor was a plain position. A holder could then have started anywhere, and found where hidden names lie among its frames. So the cursor has a tag under the folder's key.

We first asked a grantor only where no second peer agreed, to spare the grantors. That left two liars. It now asks always, and a peer keeps the signed answers, since a version never changes. So a farm that polls for one frame costs a call for each peer and version.

### What it costs

| | Before | Now |
|---|---|---|
| Requests for a missing granted name, with one peer and with more | 1 and 2 | 2 and 3 |
| Requests for a listing that lacks granted names | 1 and 3 | 2 and 2, and one more for each 256 gaps |
| Calls to a grantor for either | 0 | One for each of those further requests, the first time |
| Units | None | None |
| `cat` of a missing frame, median of 40 | 89 and 117 ms | 92 and 93 ms |
| `ls` of 1,000 frames of a range of 9,000 | 70 to 234 ms | 114 to 192 ms |
| `ls` of 10,000 frames on twos | 134 to 505 ms | 494 to 704 ms |

The times are two alternate runs with a sole peer, of a release build against a test build, on a machine with ten times more work than cores. Only the last row shows a difference.

A name inside a granted folder, a name outside the scope and a complete listing cost what they did. While its peer reaches no grantor, a missing granted name that nobody has asked for is unavailable, and not absent. A grantor sees the names, sizes and hashes of the rows beside a gap.

### What is left

A peer answers only while it holds a unit. So a listing that takes the capability's last unit [is not checked](bugs/last-listing-is-not-checked.md), once the grantors confirm that none is left. Refusing it would break exact counts. [A second reading](absence-second-reading.md) has what else was tried and found.
