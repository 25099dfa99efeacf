# A restarted portal refused to resume an unchanged file

Area: people. State: fixed.

## Found by

[A trial of links](../trying-people.md).

## How it showed

Under `--follow`, `curl -C -` got 428 after each restart.

## Cause

The record on disk allowed the request, and the empty one in memory then refused it.

## Fix

There is [one record](../one-record-of-what-was-sent.md).

## Test

`tests/cli/portal/versions.rs`, `no_tool_resumes_in_other_bytes_after_a_restart_or_at_another_link`.
