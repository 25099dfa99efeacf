# `--wait` skipped a mirror of some paths once one of its two owners had left

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

Two owners appointed the mirror, which then published. After the later one was removed, `share --wait` exited 0 while that mirror was off.

## Cause

[The record of the asked paths](wait-skips-partial-mirror-that-published.md) named only one owner.

## Fix

It names all of them, and stands while any is an owner that the peer accepts.

## Test

`a_wait_needs_a_mirror_that_has_published_for_just_the_paths_that_it_was_asked_for` in `tests/cli/mirror_upkeep/lost_sources.rs`.
