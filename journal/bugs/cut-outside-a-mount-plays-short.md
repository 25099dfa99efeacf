# A cut of links outside a mount plays short after a refusal

Area: mount. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A folder outside a mount holds links to two shots in it. The count runs out between the shots. `ffmpeg -xerror` plays the first, and exits 0.

## Cause

ffmpeg takes any failed look-up for the end. The mount [withholds the rest of that sequence](mount-shortens-cut-of-links.md), but never sees links that lie outside it.

## Fix

None. The mount gets the same calls as from a program that is refused one shot and then reads another from the cache. To fail every open of a process after one refusal would end that ordinary work. `unmount --check` and `run` catch it.

## Test

`scripts/known-bugs/assorted/cut-outside-a-mount-plays-short.py` is expected to fail.
