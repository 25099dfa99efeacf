# A trusted mirror copied nothing after a restore

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A second administrator had appointed a mirror. A restore named only the mirror, and listed it as keeping its role. It then had a limit of 0 bytes, and a `mirror deny` of an unrelated device dismissed it.

## Cause

An administrator needs no consent, and the restore demoted it. So the mirror's giver counted as denied.

## Fix

The administrator that restores takes over those appointments, as it has named their mirrors.

## Tried and dropped

Writing the consent down, as a removal does for an administrator that it demotes. An independent tester of that fix showed that the untrusted device could then fill the mirror with a share of its own.

## Test

`a_trusted_mirror_goes_on_copying_after_a_restore_that_demotes_its_giver` in `crates/ledger/tests/ledger/endings/roles.rs`.

## Cost

Removing the former administrator again does not end that mirror.
