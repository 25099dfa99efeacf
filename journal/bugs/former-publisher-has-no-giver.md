# A former publisher's mirror ended, stalled or stayed unnamed when others left

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Three ways. The studio ran `mirror add` for a former publisher, and removing whoever had made that device an owner dismissed it. If an administrator had run it and was demoted, the mirror stopped copying. And a leaver's second machine was kept as a mirror while the receipt said only that its ownership had ended.

## Cause

A former publisher was a mirror with no giver. Three places treated that as a special case, each differently, and one threw the mirror's fate away.

## Fix

It is a mirror by its own word, which is withdrawn when its ownership ends. Those who asked for all of the share, before or after it published, are givers too. The special cases are gone, and the receipt names the fate.

## Test

`a_former_publisher_that_loses_its_ownership_is_a_mirror_only_if_another_asked` and `a_former_publisher_goes_on_copying_when_its_sponsor_is_an_administrator_no_more` in `crates/ledger/tests/ledger/endings/roles.rs`.
