# Python gave up on a slow link that was making progress

Area: python. State: fixed.

## Found by

An independent tester of reading.

## How it showed

`fs.cat` of 16 files of 1 MiB at 900 kbit/s raised `UnavailableError` after 120 s, and stopped its gateway.

## Cause

The limit was meant for a gateway that is stopped, but it timed one request. A request that waits behind 15 others hears nothing.

## Fix

After 60 s of silence, Python asks the gateway something else on a new connection. It gives up only if that gets no answer in 60 s either. The gateway itself ends any read that makes no progress.

## Test

`python/tests/test_http.py`, `test_a_reply_may_take_long_while_the_gateway_answers_others`.
