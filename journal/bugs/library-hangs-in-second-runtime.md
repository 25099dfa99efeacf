# A read hangs once the first runtime of its `Client` is gone

Area: reading. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A blocking wrapper made a tokio runtime for each call. Its second read had not ended after 25 s. On one runtime that stood still between calls, the first read after a new version gave the old one.

## Cause

By reading: a read on a connection that is in order sets no timer, and relies on the connection's task to tell of trouble. That task, and those that hear of versions, run on the runtime that began them.

## Fix

The hang ended with [the scheduler](../one-scheduler.md): a connection's task reports its own end however it is dropped, and the next read starts the clock anew.
The tasks that hear of versions are still not begun again. So the manual says that the runtime must keep running, and how a blocking wrapper does that.

## Test

`faults::a_read_ends_after_the_runtime_of_its_client_has` in `tests/cli`, which was an expected failure.
