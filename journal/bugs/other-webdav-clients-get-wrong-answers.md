# WebDAV clients other than rclone get wrong answers

Area: gateway. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

The manual says that WebDAV clients other than rclone fail at once. Those that send no OPTIONS get wrong answers. They are answered with addresses such as `./frame`, which RFC 4918 forbids in section 8.3. fsspec's `webdav4` lists made-up names, says that a file does not exist, and matches no pattern. lftp, with `http:use-propfind`, goes on to the folder's JSON, mirrors no file, and exits with 0.

## Cause

From reading release 0.8. `Propfind::read` in `crates/gateway/src/webdav.rs` gives any client relative addresses. It counts on a failed `OPTIONS`, which these two do not need. lftp then falls back to the folder's JSON, so a refusal alone may not stop it.

## Fix

None has been tried yet. The rule that a fix must keep:

> A client that we do not serve rightly is refused.

## Test

`scripts/known-bugs/readers/other-webdav-clients-get-wrong-answers.py` is expected to fail.
