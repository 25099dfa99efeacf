# A private job loses an input folder that it spells in two ways

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it shows

A folder from a Mac has a decomposed accent. A job under `run --private --output` writes below it with the accent composed. The folder as it is listed then gives ESTALE, a pattern finds nothing in it, and `run` delivers that result with exit 0.

## Cause

The mount gave one inode for both spellings. The overlay copied it up under one name, and then refused it under the other. The mount never hears of that refusal.

## Fix

Below an overlay, each spelling of a path has a node of its own, and so has everything under it. The input shows under both. What the job writes shows only under the spelling that it used, as on any Linux disk. A plain mount keeps one inode.

## Test

`a_private_job_that_writes_under_one_spelling_still_reads_under_the_other` in `tests/cli/run_output.rs`.
