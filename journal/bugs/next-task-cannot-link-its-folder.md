# A job cannot replace the folder that has most of its files with a link

Area: publishing. State: fixed.

## Found by

An independent tester of the late fixes.

## How it showed

A job replaces its folder `latest`, which has five of its six files, with a link to a new folder. `share` publishes nothing and exits with 2. It reports a conflict, though nobody else has published there.

docs/publishing.md says that new work is always published. In release 0.6 too: yes.

## Cause

[The earlier fix](jobs-folder-cannot-become-a-file.md) covers only `Fate::InDoubt`. With `Fate::Kept`, `review_losses` still spares the files below the link.

## Earlier attempts

Partial. The refusal's advice, `--allow-revert --path sh/latest`, was refused in the same way. It now publishes the link, and deletes and names the files below it, unless `--keep-deleted` is given. The `--path` must name the link itself.

The refusal stays, as the share cannot keep those files and have the link. Two ways round it were worked through, and not built:

- Deleting the files, as a doubt does, would take the last task's frames with exit 0.
- Publishing only the other new work makes the next run one with no new work. The table's first row then no longer protects those frames, so the record would need a new kind of row.

## Fix

[A job states its deletions](../a-job-states-its-deletions.md). The lost files are in doubt like any others, and the link is held with them. All other new work is published, and `share` exits with 2 until `--delete`, or `--allow-revert --path LINK`. The rows in doubt outlast a run with no new work, which was the objection above.

The share cannot have both the link and the files. So with `--keep-deleted` the link is still a conflict, and nothing is published.

## Test

`a_link_over_a_jobs_lost_files_waits_for_its_answer_and_holds_back_nothing_else` in `tests/cli/slips_and_twins.rs`. The bug's script showed on release 0.7, and passed after the fix.
