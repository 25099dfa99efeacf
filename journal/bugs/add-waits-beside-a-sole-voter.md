# `grantor add` of a new grantor hangs while the sole voter waits

Area: grantors. State: open.

## Found by

[A test of the sole voter](../testing-the-take-up.md), before release 0.8.

## How it showed

A group's only grantor has rebooted, and waits for someone to vouch. `grantor add` of another grantor gave no answer in 60 s. With that grantor stopped, it exits with 6.

## Cause

`add` skips its long wait only after a bare `NoMajority`. A grantor that waits answers with `Unavailable` and its reason.

## Fix

Commit f0bd73d7 gave up after any refusal of that kind, and the command then failed in 6 s with the reason. It was reverted. It also gave up on a group that is only overloaded, and its test got a bare `NoMajority`, so it never reached the change. A refusal of its own for "no majority, because ..." would tell the two apart.

Meanwhile, name the waiting grantor in `grantor add` first, as `status` advises.

## Test

`scripts/known-bugs/operator/add-waits-beside-a-sole-voter.py` is expected to fail.
