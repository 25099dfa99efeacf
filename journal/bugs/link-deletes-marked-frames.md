# A job's link deletes the last task's frames if they had empty marks

Area: publishing. State: open.

## Found by

An independent tester of the fixes to `share` and serving.

## How it showed

A job keeps an empty `.keep`, and replaces its folder `latest`, which has ten frames and their empty `.done` marks, with a link to its next task. `share --path` deletes all ten frames from the share, names them, and exits with 0. If the marks differ, it refuses and keeps the frames.

docs/publishing.md says that such lost files stay, in doubt, and gives `--allow-revert` as the answer that deletes them.

In release 0.6 too: yes. The build before 5cdd703d kept the frames.

## Cause

5cdd703d moved this job from `Fate::Kept` to `Fate::InDoubt`. In `proposal/emptied.rs`, a link that takes a folder's name wins over a doubt, so nothing is asked.

The same move lets a standing `--allow-shrink` delete the frames, with no link. The build before kept them.

## Fix

None yet. A link should not win over a doubt for which `may_be_next_task` holds.

## Test

`scripts/known-bugs/writes/link-deletes-marked-frames.py` is expected to fail. It showed in 3 of 3 runs, and its control passes.
