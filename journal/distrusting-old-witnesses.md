# No witness of an earlier release is believed

## The problem

A home that 0.5 left behind in a vouched move still has a valid witness, and [can undo a revocation](bugs/move-under-0-5-undoes-revocation.md) together with the member that missed the move. Neither of the two holds any sign of the move.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Tell the operator to delete the old home, as 0.6 did | The first promise then rests on a row of the changelog |
| Have the upgraded majority wait for every member, if its starts show a vouch | The two stale grantors know of no vouch, so they would not wait |
| Distrust witnesses of 0.5 | Not enough any more. A start under 0.6 believed such a witness and wrote its own, also on the old machine |
| Distrust witnesses of 0.6 and earlier | Chosen |

## The rule

A folder already records where its last witness is. This release writes that under a new variant, and only after the grantor has recovered or been vouched for. A witness lets a grantor vote at once only beside that variant.
So each grantor recovers once. No leader exists at first, so every member must answer, and each stores the others' new [starts](starts.md). An old home that returns later has no believed witness, and is an ordinary old disk.

An old witness still shows that the folder last worked on this machine, so plain `--vouch` and `prepare-move` work beside it.

## What it costs

The upgrade needs every grantor up, as the one from 0.4 did. With a member gone for good, a majority must be started once with `--vouch`. Later restarts are as before.
