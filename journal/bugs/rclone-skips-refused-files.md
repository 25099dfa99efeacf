# `rclone copy` exits 0 without the files that a link refused

Area: people. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A link's count runs out just after rclone has listed a folder. The delivery guide's `rclone copy` skips the files, says nothing, and exits 0.

docs/guides/delivery.md says since f0cc638b that this command works as `wget` does, which fails and names each such file. In release 0.6 too: yes.

## Cause

rclone sends a HEAD for each name on a page, and drops the name if that fails. `rclone sync` then deletes its own copy of the file. With 2 reads it deleted 6 of 6 files and exited 0, under release 0.6 too.

## Fix

rclone now lists [by WebDAV](../webdav-for-rclone.md), which sends no HEAD, and `:http:` is refused. Scripts that use it must change.

Under `:http:` there was no fix. The server can keep a name in rclone's listing only by giving it a size, and it does not know that of a refused file. A redirect of the refused HEAD to a stand-in was built, and the script passed.

| Tried | Result |
|---|---|
| A stand-in with no size, on a mock server | The caching mount read each file as empty, with no error |
| A stand-in of one byte | After a top-up the mount read one byte of a name with a colon. rclone spells such a URL in two ways, so the refusal of the GET missed it |
| A stand-in of 200 MiB, whose GET was refused until the next HEAD | It landed, and was taken back. rclone [emptied good files](rclone-stand-in-empties-a-copy.md), and [stayed refused after a top-up](rclone-stays-refused-after-a-top-up.md) |
| 200 in place of the redirect | By argument: rclone would take the top folder of a copy for a file |

`rclone copy --http-no-head` sends no HEAD, and fails at a refused file.

## Test

`a_count_that_runs_out_spoils_no_copy_of_rclones_and_a_top_up_ends_the_refusal` in `tests/cli/portal/rclone.rs`.
