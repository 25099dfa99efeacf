# `make` missed a late frame if its rule only listed the folder

## Found by

An independent tester of `get` and the mount.

## How it showed

`ls $< > $@` stayed up to date with three frames of four.

## Cause

Only opening a file moved the time of the device's last read.

## Fix

Listing a folder and following a link move it too.

A bare `stat` does not. Whoever waits for a file polls with it, so every change would lose its owner's time, and the kernel answers most such calls without the mount. No fix for that was built. A script that uses nothing but a file's size or date can therefore still miss a late change, and an expected failure shows that. The same rule under `make` did not miss it, probably because `make` lists the folder.

## Test

`mount::dates::make_sees_a_late_frame_though_its_rule_only_lists` in `tests/cli`.
