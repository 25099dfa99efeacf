# A peer or a grantor could not start on a full disk

Area: serving. State: fixed.

## Found by

Independent testers of the operator's tools and of serving, each by itself.

## How it showed

A mirror that had served from a full disk exited 1 when it was restarted. Its version was unreadable, and `unshare` could not free it. A grantor stayed dead.

## Cause

Every start stored the remembered address again, changed or not, and ended if that failed.

## Fix

`files::replace` succeeds if the file has those contents already, which also covers a relay and every other small file of a home. `serve` only warns if it cannot remember a new address, or write to `--stats`.

## Test

`a_mirror_starts_on_a_full_disk_and_keeps_its_claim_to_a_version_that_it_cannot_check` and `a_grantor_starts_on_a_full_disk_and_rejoins` in `tests/cli/full_disk.rs`.

## Limits

A grantor or a relay that is given a new address still ends if it cannot store that.
