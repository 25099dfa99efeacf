# A mirror that release 0.6 narrowed does not get its earlier versions back

Area: mirrors. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror is narrowed to one shot under release 0.6, and gets the whole share back after the upgrade, with no prune between. A grant of an earlier version of the other shots exits with 6.

docs/mirrors.md says: "If it gets paths back before the next prune, it serves their earlier versions again." In release 0.6 too: yes.

## Cause

`before_narrowing` in `crates/ledger/src/mirroring/holdings.rs` is filled only by entries of format 8, and the mirror does not report those versions anew, even at `mirror verify`. 3 of 3.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/narrowing-by-0-6-hides-earlier-versions.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
