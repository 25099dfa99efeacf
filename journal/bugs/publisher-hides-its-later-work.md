# `mirror list` stopped naming later work once its device published

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools, as a lead.

## How it showed

After a restore, a mirror set later work aside. Once that device had published, `mirror list` no longer named the folder. The list also advised a copy of `newest` on a mirror with an adopted folder, which has no such tree.

## Cause

Only the mirrors' rows asked for such folders, and a publisher has no row.

## Fix

In a restored group, the list asks the publisher too. The advice now depends on whether there is a tree.

## Test

`the_work_of_an_owner_that_the_backup_lacks_is_named_before_and_after_it_is_set_aside` in `tests/cli/restore/later_work.rs`.
