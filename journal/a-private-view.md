# A job's private view

## The problem

Scenes name their files by fixed paths, such as `/show/sh010`, and render to `//../renders` beside themselves. `run --at /show` served one job on a node, and its folder could not be written.

## Options

| Option | Why not, or why |
|---|---|
| One mount that shows each caller its own capability | The kernel's caches of names and pages are for all callers, so one job would read another's files for free |
| A private view only when the path is taken | A job that hands `/show` to Docker's daemon would then get the other job's files, with no error |
| Writes in the mount itself | A second file system to get right: `mmap`, renames, locks and crashes |
| **`--private`: a mount namespace for the command, and with `--output` an overlay** | Kept |

`run` stays outside, and mounts on a temporary folder as usual. So refusals, stragglers and the delivery work as before. The overlay's upper folder is the output folder, which already stood for the top of the share.

The mount shows its files as writable in that case. An overlay takes its modes from below, and only root could write in a folder of `0555`.

## What is output

At first all of the upper folder was. So a lock, a `__pycache__` or a SQLite query beside the scene refused a job its frames, and `rm -r out && mkdir out` passed unseen.

| Option | Why not, or why |
|---|---|
| Show only the write capability's paths as writable | Root ignores modes, and a job that cannot make its lock fails too |
| Bind the writable folders over a read-only view | They must exist first, so `mkdir out` and `rm -r out` fail. A range of frames is no folder |
| Deliver what the capability covers, and drop the rest | A frame in the wrong folder would be lost with exit 0 |
| **Compare the upper folder with the input** | Kept. It drops only what is known to be no result, by its bytes or by its own word |

## Limits

- An input that the job opens for writing is copied up whole. If it was changed, its delivery is refused like any other file of someone else's.
- A log that a job leaves outside its write capability fails the delivery, as nothing tells it from a result.
- A user other than root gets a user namespace, where other users' files show as `nobody`'s and `sudo` does not work.
