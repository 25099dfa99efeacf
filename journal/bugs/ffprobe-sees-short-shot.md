# Ffprobe sees short shot

Area: mount. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

On a mount, `ffprobe` takes a refused frame for the end of a shot. `unmount --check` catches that.

## Cause

It takes any error for the end. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/ffprobe-sees-short-shot.py` shows it.
