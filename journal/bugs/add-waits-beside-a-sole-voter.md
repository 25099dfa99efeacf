# `grantor add` of a new grantor hangs while the sole voter waits

Area: grantors. State: fixed.

## Found by

[A test of the sole voter](../testing-the-take-up.md), before release 0.8.

## How it showed

A group's only grantor has rebooted, and waits for someone to vouch. `grantor add` of another grantor gave no answer in 60 s. With that grantor stopped, it exits with 6.

## Cause

`add` skips its long wait only after a bare `NoMajority`. A grantor that waits answers with `Unavailable` and its reason.

## Fix

Commit f0bd73d7 gave up after any refusal of that kind, and the command then failed in 6 s with the reason. It was reverted. It also gave up on a group that is only overloaded, and its test got a bare `NoMajority`, so it never reached the change.

Now `add` asks each member for its status after such a refusal. It gives up only if one says that it is held back, and those that answer and are not make no majority. It then exits with 6, and repeats what that member waits for. A group that is only overloaded has no such member.

## Test

`adding_another_grantor_meanwhile_fails_and_says_what_the_first_waits_for` in `crates/grantor/tests/group/sole_voter.rs`. It uses a new connection, as a command does, and requires the new words.
