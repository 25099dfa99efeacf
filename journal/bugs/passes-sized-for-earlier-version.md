# `grant --passes` measured one version and granted the next

Area: access. State: open.

## Found by

An independent tester of the core.

## How it showed

Beside a `share`, `--passes 1` gave 468 reads for a version that takes 555, and `get` exited 5.

## Cause

The measuring and the grant each took the newest version.

## Fix

The grant names the version that was measured. If no peer holds that any more, the newer one is measured.

That first repeated the grant after any "unavailable", and an independent tester of the fix got two capabilities from one command whose answer was lost. So did the second try for a share that is held in parts. A grant that was sent is now repeated only after the ledger's own word that no peer holds it.

## What is left

A publisher that outruns two measurings gets the old behaviour, with a note. At first the grant was refused after eight, and that tester saw six of six refused beside steady publications with no mirror.
A mend needs the ledger to grant a version that only a live capability keeps at the publisher. `scripts/known-bugs/core/passes-sized-for-earlier-version.py` is an expected failure.

## Test

`a_grant_of_passes_is_for_the_version_that_was_measured_though_another_is_published_meanwhile` in `tests/cli/owners.rs`, and the test in `src/commands/issue.rs`.

## Cost

One more question. Up to three listings. A grant with `--reads` still checks its paths in the version that was the newest a moment earlier.
