# The last test of the fixes to rclone, `get`, `run` and Python

An independent tester ran 4006a158 beside the build from before these fixes and release 0.6, with rclone 1.60.
The fixes are f77a083c, e0af0895, 309e6129, 69e37694, 3cce3353, 97dc53b6, 5c4aa774 and fccd44bb.

Eight bugs showed, each in 3 of 3 runs and in no control. Seven are worse than before the fixes.

- rclone: [emptied files](bugs/rclone-stand-in-empties-a-copy.md), and refusals [after a top-up](bugs/rclone-stays-refused-after-a-top-up.md) and [in one version](bugs/rclone-in-a-version-is-refused.md).
- `get`: [an ungranted path](bugs/update-passes-over-an-ungranted-path.md), [root's withdrawn file](bugs/roots-get-keeps-a-withdrawn-file.md), and [cut frames](bugs/cut-frames-stop-an-update.md), which is the old one.
- Transactions: [dropped files](bugs/handed-transaction-drops-its-files.md) and [a delivered rollback](bugs/overtaken-rollback-delivers.md).

What held, in one run each:

- rclone copied 15 names, most of them odd, and one link through a portal and a gateway. 24 reads of stand-ins in four mounts all failed.
- A portal was killed twice under 14 viewers. The 7 exact resumes got their rows, and the 7 with a gap of one byte got none.
- `get` updated the rest beside six kinds of cut path. On bindfs it kept its files through new times, modes, renames and a remount. Root with `CAP_LEASE` kept owners.
- `run` ended 7 of 8 jobs as before. Nine of ten ways to read a `simplecache` file gave the same answers as before.

Leads:

- Root's job that gives `$COUNTDOWN_OUTPUT` to a user with `chown`, and then drops to that user, can no longer write there. Release 0.6 delivers it, though docs/run.md says that only your user can enter.
- rclone does take the top folder for the stand-in: on a used-up link, `rclone copy :http:f` fails to open the *file* `f`. The comment in `rclone.rs` says otherwise.
- One `get` on a FUSE disk that is mounted without its attributes disowns the copy, also once they are back. Withdrawn files then stay until `--adopt`.
- A thread whose abandoned start was replaced cannot end the new transaction for its worker. On a cached file, `read` after `seek` and `raw.read` repeats bytes.
- Not tried: adopting after a restore, `/dev/fd` targets, musl, `generic`, DuckDB over a cache, and a portal with TLS.
