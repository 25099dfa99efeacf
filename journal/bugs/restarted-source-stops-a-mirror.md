# An on-demand mirror never fetched again after its source came back without proof

Area: on-demand. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A publisher in a container was killed, and came back with a new `/dev/shm`. After the next `revoke --share`, its on-demand mirror was refused a leaf for fetching, for good. A farm that reached only the mirror could read nothing new.

## Cause

The killed run kept units of the mirror's leaf. Once that was revoked, they took the only source's place. [An earlier fix](dead-source-stops-a-mirror.md) had freed only the places of sources that were dismissed.

## Fix

Units at a superseded run take no place. The rule is part of format 6.

## Cost

Such a run counts as a former source, so its units come on top of the 64 for each present one. The mirror could read them only if that run were alive after all. The receipt counts them, and no leaf passes 64.

## Test

`a_source_that_restarts_without_proof_keeps_no_mirror_from_its_leaves` in `crates/ledger/tests/ledger/on_demand.rs`.
