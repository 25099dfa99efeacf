# A full disk made a version that a mirror held ungrantable

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

`share --wait` was repeated while the mirror's disk was full. Once that version was replaced, `grant --version` exited 3, though an older capability still read it there.

## Cause

The ledger takes a failure with no count of missing files for a loss. The check failed on a write, before it had counted.

## Fix

After any such failure the mirror looks at its files, which takes no write, and reports that none is missing if so. That replaces a special case for restores.

## Test

`a_mirror_starts_on_a_full_disk_and_keeps_its_claim_to_a_version_that_it_cannot_check` in `tests/cli/full_disk.rs`.

## Tried and dropped

The tester proposed that the ledger drop a version only on a report of missing files. A mirror that has lost its library cannot count them, and would stay listed as holding the version.
