# Ffprobe sees short shot

Area: mount. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

On a mount, `ffprobe` takes a refused frame for the end of a shot. `unmount --check` catches that.

## Cause

It takes any error for the end.

## Fix

None. `strace` made `access` fail for the second frame and later ones, with each of 130 error numbers in turn. ffprobe 5.1 exited 0 with a length of 1 every time. So no error that a mount can give will do.

The mount could only say that a refused name exists, or block until a top-up. The first gives `test -r` and `os.access` a wrong answer in place of this one. The second breaks the promise that a refusal comes at once.

## Test

`scripts/known-bugs/assorted/ffprobe-sees-short-shot.py` shows it.
