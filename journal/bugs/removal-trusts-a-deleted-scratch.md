# A removal dismissed the only mirror, as a scratch folder counted as a copy

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

A node with a small home published with `--path --wait`, later reported a whole copy, stopped, and deleted its scratch folder. Removing the owner that had appointed the real mirror dismissed that mirror, and the frames could not be read.

## Cause

The node had adopted its scratch folder by itself, as in [the false `--wait`](wait-counts-the-sources-own-folder.md).

## Fix

No device adopts a folder by itself any more, so the node reports a failing copy.

## Test

`no_owner_fills_its_home_because_another_has_published` in `tests/cli/mirror_upkeep/limits.rs`. It asserts that such a device is not whole until its user adopts the folder. It does not play the removal.
