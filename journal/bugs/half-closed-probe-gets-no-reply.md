# `/health` does not answer a probe that closes its sending side

Area: serving. State: fixed.

## Found by

Reading the manual of the HTTP library.

## How it showed

A health check such as `nc -N` or socat sends its request and closes its sending side. It often gets no reply, and takes a healthy node for a dead one.

## Cause

hyper takes the end of the input for a hang-up, unless `half_close` is set.

## Fix

The monitoring port sets it. Its connections already end after 10 s. The gateway and the portal do not: there a hang-up must stop the reads that it would pay for, and TCP does not tell the two apart.

## Test

`health_answers_a_probe_that_closes_its_sending_side` in `tests/cli/operating.rs`.
