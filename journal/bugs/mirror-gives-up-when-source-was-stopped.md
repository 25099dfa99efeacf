# A mirror gave up on a version whose source had been stopped cleanly

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools, and at the same time the test of [another fix](prune-takes-bytes-of-missed-version.md).

## How it showed

A mirror returned while the only holder of a missed, granted version was stopped and another peer served. It never copied that version. A repair ended in the same way. Had the holder been killed, both were [tried again](missed-version-not-retried.md).

## Cause

A peer that has stopped is in no route. So the others' "not here" passed for the answer of all.

## Fix

For a manifest or an earlier version, the mirror then asks the grantors whether an appointed peer has stopped. If so it tries again later.

## Cost and limits

One more question after such a failure. A mirror that stays stopped keeps those tries going, at most once an hour in the end.

## Test

`a_missed_version_waits_for_its_stopped_source_though_another_mirror_answers` and `a_repair_waits_for_its_stopped_source_though_another_peer_answers` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
