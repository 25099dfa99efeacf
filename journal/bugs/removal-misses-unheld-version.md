# Removal misses unheld version

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A server is lost with an unmirrored file, after a job has published with `--path`. The receipt is silent, `grant` exits 0, and `get` exits 6.

## Cause

Once a publisher had only a part, `is_held` and `require_not_lost` took any mirror's appointment for a copy of the rest.

## Fix

The receipt names the version if a peer that has gone had a later one than the mirrors have completed. `grant` then asks the peers which files they lack, and is refused if all lack the same one. See [What counts as a copy](../what-counts-as-a-copy.md).

## Test

`a_file_that_went_with_its_server_is_not_granted_after_a_job_has_published` in `tests/cli/mirror_upkeep/lost_sources.rs`. The test after it has the other side.
