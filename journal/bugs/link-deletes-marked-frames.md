# A job's link deletes the last task's frames if they had empty marks

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to `share` and serving.

## How it showed

A job keeps an empty `.keep`, and replaces its folder `latest`, which has ten frames and their empty `.done` marks, with a link to its next task. `share --path` deletes all ten frames from the share, names them, and exits with 0. If the marks differ, it refuses and keeps the frames.

docs/publishing.md said that such lost files stay, in doubt, and gave `--allow-revert` as the answer that deletes them.

In release 0.6 too: yes. The build before 5cdd703d kept the frames.

## Cause

5cdd703d moved this job from `Fate::Kept` to `Fate::InDoubt`. In `proposal/emptied.rs`, a link that takes a folder's name wins over a doubt, so nothing is asked.

The same move lets a standing `--allow-shrink` delete the frames, with no link. The build before kept them.

## Fix

That move is undone, which reopens [the bug that it was for](deleted-copies-stay-with-exit-0.md). Stopping only the link would have left the loss by `--allow-shrink`.

By reading, the same commit also let a standing `--allow-revert` delete the frames below a link. That option now does so only if a `--path` names the link itself, as the refusal advises.

## Test

`a_jobs_marked_frames_outlast_a_link_and_its_standing_options` in `tests/cli/slips_and_twins.rs`. It replaces the tester's script, which showed the bug in 3 of 3 runs.
