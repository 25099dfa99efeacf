# `rclone copy` exits 0 without the files that a link refused

Area: people. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A link's count runs out just after rclone has listed a folder. The delivery guide's `rclone copy` skips the files, says nothing, and exits 0.

docs/guides/delivery.md says since f0cc638b that this command works as `wget` does, which fails and names each such file. In release 0.6 too: yes.

## Cause

rclone sends a HEAD for each name on a page, and drops the name if that fails. `rclone sync` then deletes its own copy of the file.

## Fix

A gateway or portal redirects rclone's refused HEAD to a stand-in of 200 MiB. rclone keeps the name, and fails at the GET. That GET is refused until a HEAD has given the true size. A name that is missing still gets 404. `crates/gateway/src/rclone.rs` has the rule.

| Tried | Result |
|---|---|
| A stand-in with no size, on a mock server | The caching mount read each file as empty, with no error |
| A stand-in of one byte | After a top-up the mount read one byte of a name with a colon. rclone spells such a URL in two ways, so the refusal of the GET missed it. That is mended too, and the mount fails by itself at a file that is shorter than its stand-in |
| 200 in place of the redirect | By argument: rclone would take the top folder of a copy for a file |

It costs a wrong size and date in `rclone lsl`, where the name used to be missing. The server cannot help a HEAD that [gets no answer at all](rclone-skips-files-of-a-stopped-portal.md).

## Test

`rclone_fails_and_deletes_nothing_wherever_a_count_runs_out` in `tests/cli/portal/rclone.rs`.
