# A prune deletes the only copy of a take that stays

Area: pruning. State: fixed.

## Found by

Four independent testers, each by itself: of a studio's week, of editing, of the operator's tools, and of the limits.

## How it shows

A delivery replaces a file before a mirror has copied it. `prune` on the receiver deletes the replaced file and exits with 0, although a live capability, `--keep`, `--keep-within` or a reverted newest version names those bytes. No fault is needed: beside twelve jobs at 60 takes a second, about half of 1,700 to 2,000 granted takes were lost.

## Cause

The receiver deleted every replaced file, unless some tag had a count of 0 mirrors. The rule came from before replaced files were served, when they were only a courtesy. Each later feature that relied on them added no check, but for tags.

A second cause showed while fixing it. A prune also deleted the records of versions that it said would stay, if they were beyond the last 17 and no mirror had reported them whole. The next prune could then not have listed them.

## Fix

[Deleting needs proof](../deleting-needs-proof.md). A replaced file goes only if no version that stays has its bytes, or a mirror confirms them after its own prune. Every device keeps the records of all versions since the prune's cut.

## Test

The first three tests in `tests/cli/pruning/replaced_files.rs`, and its random history.
