# A gateway with `--pin` said "try later" once its version was pruned

Area: gateway. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

A file that was not read yet gave 503 for ever, with every peer up.

## Cause

A read moves to a later version only if it knows the file's hash. Otherwise it passed on the peers' word that they lack the version.

## Fix

If every running peer lacks a version that is no longer the newest, and no peer of that path is stopped, the read or listing is refused as `replaced`. It cannot be served, since nobody can prove any more what that version had there.

The first fix used the words for a file that has changed, also for one that had not. The refusal now says that the version is gone, with the same outcome and status.

## Test

`pins::a_folder_that_was_never_listed_outlasts_its_version_only_if_nothing_in_it_changed` in `tests/cli`.

## Tried and dropped

The first test asked right after the `prune`, and never saw `replaced`. A peer keeps a version open for some seconds, so the test now restarts it.
