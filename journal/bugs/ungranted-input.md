# A job that was granted one frame too few got no sign of it

Area: mount. State: fixed.

## Found by

A trial of release 0.5 as a studio would use it.

## How it showed

ffmpeg made 23 of 24 frames. Both it and `unmount --check` exited with 0, and said nothing.

## Cause

A name outside the capability's paths is missing, and a missing name is no refusal.

## Fix

The mount records such names, and `unmount --check` lists them. It cannot fail for them, as it does not know whether they exist, and tools seek many that do not.

## Test

`render_jobs::the_check_names_what_was_sought_outside_the_grant` in `tests/cli`.
