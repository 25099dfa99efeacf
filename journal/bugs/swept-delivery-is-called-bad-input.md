# A revoked writer is told to use another name

Area: writes. State: fixed.

## Found by

The short fault audit on a very busy machine: `write_refusals_are_true`.

## How it showed

A `put` of 1,200 files was revoked on its way. It exited 2, and said that the share cannot take its folder. Nothing was published.

## Cause

The receiver deletes a revoked writer's staged files unless its log has a step for them. Between a delivery's plan and that step it scans and hashes them. A file that went then made the version fail as bad input.

## Fix

Before a receiver blames a delivery for bad input, it asks whether the writer is revoked, as it already did when the grantors refused a version.
