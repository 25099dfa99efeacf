# After a restore, the removal of an untrusted owner does not name its mirror

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

An owner had appointed a mirror, and was removed. A backup from before was restored, with the mirror trusted and the leaver not. The second removal named no role, and the mirror copied every later version.

## Cause

A restore drops the consents to an untrusted device. So that a trusted mirror is not dismissed for that, the restorer took the leaver's place as its giver. The removal then found no role of the leaver's.

## Fix

The restore notes each such mirror under the leaver. The receipt names the mirror as one that stays, as it does under `--trust-all`, and `mirror remove` ends it. It is not ended unasked: the operator has trusted it by name, and until the share is confirmed it may have the only copy.

The first attempt left the leaver among the givers. An existing test then failed: the next change of any consent at that mirror found a denied giver, and dismissed it.

## Test

In the ledger's tests: `restores::the_removal_of_an_untrusted_owner_names_the_mirror_that_it_appointed`.
