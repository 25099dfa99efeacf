# A download resumed in another version after the portal restarted

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`curl -r A-B` got the second half of a new version. rclone did too once another viewer had fetched the file, and exited 0.

## Cause

The record on disk knew only open ranges of five tools. The record in memory took any reader's start for this one's.

## Fix

Every tool is judged by [one record](../one-record-of-what-was-sent.md) on disk.

## Test

`tests/cli/portal/versions.rs`, `no_tool_resumes_in_other_bytes_after_a_restart_or_at_another_link`.
