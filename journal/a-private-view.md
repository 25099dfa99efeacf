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

## Limits

- An input that the job opens for writing is copied up whole, and counts as output. Its delivery is refused like any other file of someone else's.
- A deleted input becomes a device file in the output, and the delivery fails.
- A user other than root gets a user namespace, where other users' files show as `nobody`'s and `sudo` does not work.
- Blender itself was not run.
