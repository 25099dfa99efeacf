# Going back to 0.5 lost a mirror's earlier versions

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The changelog said that one grantor's folder was enough to go back. After that, 0.5 found none of a mirror's earlier versions, and it published the folder's record.

## Cause

A mirror renames its files at its first start, and `share` writes `.countdown`. The step named neither, and nobody had tried the way back.

## Fix

The step saves all that an upgrade changes for good, and the changelog describes the way back. That takes as much disk again as the stores.

## Test

`scripts/rehearse-upgrade` follows the steps between any two programs. `upgrade_steps` in `tests/cli` runs it with the present program on both sides, as a checkout has no other. It was run by hand from 0.5 to 0.6.
