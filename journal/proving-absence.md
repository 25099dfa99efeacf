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

Their roots are fixed. A folder of release 0.7 or earlier has no index, and the peer proves just that by opening its summary. The client then asks a second peer, as before. A liar cannot pass a new folder off as an old one, since the two summaries hash differently. Nor can it name an old folder further up: an old folder's hash holds only old folders.

A folder gets its index when it next changes. We first gave one to every folder that `share` read. That would have changed the hash of unchanged folders, and so broken the mending of a damaged record, which finds the same folder by its hash. Our second guess, to reuse the earlier folder's key, failed in just that case, as a damaged folder has no key to read. So the builder asks the parent's row whether the folder's hash without an index is the old one.

Two tests had relied on the present program computing an earlier release's roots. One now publishes the stored versions, and the other shares under a new name.

## What is left

A granted path lies in a folder that is only partly in scope, so its own absence has no proof. A liar can therefore say that the whole granted folder is missing. The client catches that once it has verified anything in that folder.

One design would close this with hashes alone. The grantors are trusted, so they can stand in for the random function. Give each share a secret, and derive each path's key from its parent's. The index hashes names under those keys, and the grantors tell a holder the keys of its own paths only. The other tags in a bucket are then useless to it. That needs the secret in the ledger, in every owner's publication and through restores, and a question to the grantors for each missing frame. It was not built.
