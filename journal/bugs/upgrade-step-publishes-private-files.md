# A step of the upgrade published private files

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Under 0.5 an owner had only ever shared `--path out`. The changelog told each owner to run `share` once in its folder. That published the rest of the folder, and a following grant read it. In a second owner's unchanged copy, the same step made the server copy the whole share into its home.

## Cause

The step used a publication for its side effect, which is to tell the group what was withdrawn earlier.

## Fix

The step is gone. An owner's next ordinary publication has the same effect. The changelog's table says to let that come before a prune, and what to do if new files are refused.

## Test

`scripts/rehearse-upgrade` follows the steps between any two programs. `upgrade_steps` in `tests/cli` runs it with the present program on both sides, as a checkout has no other. It was run by hand from 0.5 to 0.6. Another test there refuses any numbered step that names `share`.
