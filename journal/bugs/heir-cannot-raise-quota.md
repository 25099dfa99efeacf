# Transferred shares counted against a quota that nobody could raise

Area: access. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

After `remove nas --transfer-to admin`, `grant` advised `limit nas --capabilities`, which exited 4 because `nas` was removed.

## Cause

A share counts against its publisher until the next version, and `limit` took only members.

## Fix

`limit` also takes a removed device while a share counts against it.

## Test

`an_heir_answers_for_mirrors_and_can_have_its_quota_raised` in `crates/ledger/tests/ledger/endings/roles.rs`.
