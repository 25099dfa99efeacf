# A job cannot replace the folder that has most of its files with a link

Area: publishing. State: open.

## Found by

An independent tester of the late fixes.

## How it showed

A job replaces its folder `latest`, which has five of its six files, with a link to a new folder. `share` publishes nothing and exits with 2. It reports a conflict, though nobody else has published there.

docs/publishing.md says that new work is always published. In release 0.6 too: yes.

## Cause

[The earlier fix](jobs-folder-cannot-become-a-file.md) covers only `Fate::InDoubt`. With `Fate::Kept`, `review_losses` still spares the files below the link.

## Fix

Partial. The refusal's advice, `--allow-revert --path sh/latest`, was refused in the same way. It now publishes the link, and deletes and names the files below it, unless `--keep-deleted` is given. The `--path` must name the link itself.

The refusal stays, as the share cannot keep those files and have the link. Two ways round it were worked through, and not built:

- Deleting the files, as a doubt does, would take the last task's frames with exit 0.
- Publishing only the other new work makes the next run one with no new work. The table's first row then no longer protects those frames, so the record would need a new kind of row.

## Test

`scripts/known-bugs/writes/next-task-cannot-link-its-folder.py`. It showed in 3 of 3 runs, and its control passes. `a_link_replaces_most_of_a_jobs_files_if_the_refusals_advice_is_followed` in `tests/cli/slips_and_twins.rs` tests the advice.
