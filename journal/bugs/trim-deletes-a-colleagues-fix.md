# `put --replace --trim` from a copy deleted a colleague's frames

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

One artist fixes frame 6 and adds frame 7. The other has not fetched that, drops frame 6 and trims. Both frames go, with exit 0.

## Cause

Only the written files got the copy's bases. Each deletion could replace anything.

## Fix

One function, `edits::with_base`, gives every change its base, and the trim calls it too.

## Test

`editing::putting::a_trim_deletes_no_frame_that_a_colleague_has_changed_or_added`.
