# `mirror verify` passed over damage that the mirror had found first

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A granted version's only copy rotted, and the background pass found that. The next `mirror verify` exited 0. After an upgrade it also did while a full store had left such a version in a working folder.

## Cause

The command failed only if a version lost a copy while it ran.

## Fix

The ledger now says which versions have a damaged copy and no whole one. The command fails while a holder's capability names one, and otherwise names them.

## Cost and limits

A mirror of an adopted folder that is updated in place fails until the grants of the overwritten versions are revoked, even those whose own paths can all be read. Failing for ungranted ones too would have it fail after each publication.

## Test

`no_verification_passes_while_a_holder_needs_a_version_that_is_lost` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
