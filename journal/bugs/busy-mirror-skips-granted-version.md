# A busy mirror never copied a granted version, and none claimed one that it had copied late

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A pinned capability gave exit 7 once its file was replaced, though the mirror had those bytes. On a mirror that had copied such a version, `mirror verify` passed over a rotten file in it.

## Cause

A mirror remembers a missed version by holding a capability for it. It took none if it had the record, which an offer gives it without the files. And it reported only the newest version, while all checks go by what the ledger says that it holds.

## Fix

It takes the capability for each missed version that a holder has, and reports the version when it is whole. The ledger believes that only from a mirror that holds such a capability.

## Cost and limits

A version that is over 16 behind by then has no number in the ledger. It is served, but not counted or checked.

## Test

`a_busy_mirror_copies_and_claims_a_granted_version_of_which_it_had_only_the_record` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
