# `make` missed a late frame if its rule only listed the folder

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

`ls $< > $@` stayed up to date with three frames of four.

## Cause

Only opening a file moved the time of the device's last read.

## Fix

Listing a folder and following a link move it too.

A script that used nothing but a file's size or time still missed a late change. To count each `stat` as a read would cost every change its owner's time, since whoever waits for a file polls with it.
So the mount records the last look at each name, and only that name's change is late. The kernel repeats an answer for half a second, so a look counts for that long. A listing is a look at all its names. A folder is left out, as every path looks at it.

The cost is a record of 40 bytes for each file that is looked at, and a write at each look-up that reaches the mount. A file that is polled shows the mount's time when it changes.

## Test

`mount::dates::make_sees_a_late_frame_though_its_rule_only_lists` and `a_script_sees_a_late_change_though_it_only_looks` in `tests/cli`.

`living::a_mount_is_a_true_copy_of_each_version` demanded owners' times for edits that it made within half a second of its own look, and for a name that it polled. Those are the changes that must be late.
It now lets that time pass, and waits for the version with `cat`. Its comparison is unchanged.

The guide "A week of versions", run as one script, did the same, and `rsync` saw the mount's time in 2 of 8 runs. The guide now waits a second and says why. Then 16 of 16 runs passed.
