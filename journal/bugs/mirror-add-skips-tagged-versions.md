# `mirror add` succeeds before the mirror has the tagged versions

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

On a share that is in use, `mirror add` exits with 0 and the old mirror is retired. The tagged versions are then gone, and `mirror verify` exits with 0.

## Cause

The copying of earlier versions makes way for each new version, and the mirror then reports that it is complete. `verify` only noted a version that nobody could give.

## Fix

A mirror's first copy of its paths makes way for nothing. `mirror add` then exits with 6 if the mirror lacks a tagged or granted version that another mirror had when the command began. `mirror verify` fails for a tagged version that the mirror lacks.

Waiting in the command alone was not tried. The ledger lists a version that nobody has just as one that is being copied, so the wait would need a timer. The cost is that a new mirror takes no new version until it has tried each pinned one.

## Test

`a_new_mirror_is_not_confirmed_without_the_tagged_versions` in `tests/cli/pruning/confirmed_copies.rs`.
