# A read hangs once the first runtime of its `Client` is gone

## Found by

An independent tester of the clients.

## How it showed

A blocking wrapper made a tokio runtime for each call. Its second read had not ended after 25 s. On one runtime that stood still between calls, the first read after a new version gave the old one.

## Cause

By reading: a read on a connection that is in order sets no timer, and relies on the connection's task to tell of trouble. That task, and those that hear of versions, run on the runtime that began them.

## Fix

None was built. The manual now says that the runtime must keep running, and how a blocking wrapper does that.
A timer for each read would end the hang but serve nothing. To work, every task would have to be begun again, or the library would need a thread of its own.

## Test

`faults::a_read_ends_after_the_runtime_of_its_client_has` in `tests/cli` is an expected failure.
