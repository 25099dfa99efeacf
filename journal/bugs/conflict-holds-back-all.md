# A conflict holds back the whole version, and stalls a watch

Area: publishing. State: open.

## Found by

A review of [a job's deletions](../a-job-states-its-deletions.md), by whose rule a question holds back only its own paths.

## How it showed

Two owners edit one file. The second's watch then publishes nothing, not even another shot's new frames, until somebody settles the conflict. It says so, and nothing is lost. Release 0.7 does the same.

## Cause

`base::merge` fails with its conflicts, and the group refuses a whole version for one withdrawn file.

## Earlier attempts

None was built. To hold only the conflicts is not safe as it stands: a rename whose new name is refused would publish the deletion of the old one, and a scene could go out without the asset that it needs. Until then, `share --path` publishes the other shots.

## Test

`scripts/known-bugs/writes/conflict-holds-back-all.py` is expected to fail.
