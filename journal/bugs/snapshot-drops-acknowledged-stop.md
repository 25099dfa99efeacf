# A voter that is sent a snapshot can deny a stop that it acknowledged

Area: counts. State: fixed.

## Found by

Reading openraft 0.10.2 while building [checks](../checks-at-the-grantor.md), and then the model of checks. No release had checks, and no real group showed it.

## How it showed

In the model, in 18 steps. Grantor 0 stores a revocation and a later entry, and the revocation commits with grantor 1. A round hears from grantor 2, which lacks both.
Grantor 2 then gets the revocation, is elected, takes a snapshot and sends it to grantor 0. Grantor 0 replies in the same round and names no stop, so the line is renewed.

## Cause

If a snapshot's last entry conflicts with the log, openraft first drops every entry that it does not know to be committed, and then stores the snapshot. In between, the voter has neither.
Raft is safe, since a majority holds those entries by then. A round is not, since it may have heard from one of that majority earlier.

## Fix

The first fix made the voter decline from the moment that a snapshot arrived. That mark was in memory, and the model broke it with one more step: a restart.
Storing the mark needed a new kind of record, which 0.5 would take for damage.

Now the voter first hands openraft an empty append that follows the snapshot's last entry. That drops only the conflicting entry and later ones, so no acknowledged entry goes before the
snapshot is stored. If the conflict is still there, the snapshot is refused.

## Test

The model has openraft's own way as `ClearsLogForSnapshot`. A test in `grantor/src/members/server.rs` holds openraft to what the empty append must do.
