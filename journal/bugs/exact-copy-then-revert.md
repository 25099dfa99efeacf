# Sharing an exact copy let a stale folder through

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of publishing.

## How it showed

A stale folder was refused, with the advice to share an exact copy. Its owner fetched one into a scratch folder and shared that. The stale folder then passed, and undid the other owner's work.

## Cause

After its own version a plain `share` went by the device's base. That had taken in the other owner's work through the scratch folder.

## Fix

When a device goes on from another's version, all its other folders are marked as overtaken, and go by their own bases until they have caught up. A folder that was only refused goes by
[the base for strangers](stale-folder-undoes-work.md). The advice now says to make this folder the exact copy. See [bases](../bases.md).

## Test

`reverts::an_exact_copy_is_no_licence_for_a_stale_folder` in `tests/cli`.
