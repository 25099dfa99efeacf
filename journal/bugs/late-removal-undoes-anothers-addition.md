# A removal that failed can undo another device's later addition

Area: access. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

Only in a test, which sends the removal of an owner with an old floor. Another owner has added that device since, and the leader applies the removal all the same.

## Cause

A command can [arrive after its sender has ended](../commands-that-arrive-late.md). An ending yields only to its own device's later addition.

## Fix

[The fences](late-setting-undoes-a-later-one.md) were the attempt. If an ending yielded to anybody's addition, an owner that added itself in a loop could hold off its own removal. The leader cannot tell a late removal from a slow one without a clock. So the doubt ends access, and the failed command says that it may yet take effect.

## Test

`a_late_removal_undoes_no_later_addition_by_another_device` in `crates/grantor/tests/group/late.rs` is expected to fail.
