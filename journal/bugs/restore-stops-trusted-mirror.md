# A trusted mirror copied nothing after a restore

## Found by

An independent tester of the operator's tools.

## How it showed

A second administrator had appointed a mirror. A restore named only the mirror, and listed it as keeping its role. It then had a limit of 0 bytes, and a `mirror deny` of an unrelated device dismissed it.

## Cause

An administrator needs no consent, and the restore demoted it. A removal that demotes one writes that consent down first, and the restore did not.

## Fix

Both call `keep_consent_to`.

## Test

`a_trusted_mirror_goes_on_copying_after_a_restore_that_demotes_its_giver` in `crates/ledger/tests/ledger/endings/roles.rs`.

## Cost

That mirror accepts the former administrator until `mirror deny` names it.
