# A job cannot replace its own subfolder with a link or a file

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job of a mirrored share replaces its folder `latest` with a link to a new folder. `share` publishes nothing, and exits with 2. It says that the folder would undo changes in the newest version, though nobody else has published there.

docs/publishing.md says that new work is always published. `--allow-shrink` helps, but the error does not name it, and `--keep-deleted` fails alike.

In release 0.6 too: no.

## Cause

The new name counts as an addition, so `spare` keeps the files below it. The rule then finds a file and a folder at one path, and reports a conflict.

## Fix

A doubt spares nothing below a folder that has become a file or link. Those files are deleted and named, as in release 0.6.

## Test

`a_job_may_put_a_link_in_the_place_of_its_folder` in `tests/cli/slips_and_twins.rs`.
