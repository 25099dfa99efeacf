# `put --replace` from a fetched folder replaced a colleague's new file

Area: writes. State: fixed.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md). Release 0.7 has it too.

## How it showed

Two artists fetch a folder, and each makes `comp/v2.nk`. The second `put --replace` replaces the first one's file, with exit 0.

## Cause

The copy's record said which files had been fetched, but not where `get` had looked. So a name that was free at the fetch looked like one that the folder knows nothing about, such as a job's earlier render beside its fetched plates.

## Fix

The record now marks the paths that each `get` was to fetch. Within them `--replace` replaces only what the folder has fetched or put, or what the capability wrote. A name that is taken exits with 2.

| Option | Why not |
|---|---|
| Refuse every new name in a fetched folder | A job that fetches plates and replaces an earlier render would fail |
| Refuse if the name's folder was fetched | It misses a folder that both artists have made, and the plates' parent counts as fetched |

A record of release 0.7 has no such marks, and counts as having looked everywhere. A range of frames counts as its whole folder. Both err toward a question.

A scratch folder that was deleted and made again inherited those marks with the rest of the record, and its job's `--replace` was refused. They now go unless the folder has a file that was fetched. [A job that fetches its whole shot](retried-job-cannot-replace.md) is still refused.

## Test

`a_new_name_replaces_no_file_that_a_colleague_has_put_there` and its twin, `a_job_that_fetched_only_its_plates_replaces_an_earlier_render`, in `tests/cli/writes/edits.rs`.
