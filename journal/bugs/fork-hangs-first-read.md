# A first read hung while forked workers lived

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

In 69 of 320 programs, one thread's first read waited until a `multiprocessing` pool ended.

## Cause

A worker that is forked during `Popen` inherits the pipe by which the child reports its exec, so `Popen` never sees that pipe's end.

## Fix

Every process is started under one lock, which `os.register_at_fork` takes before a fork. The wait for a gateway's address has the same limit as any other wait for it.

## Test

`python/tests/test_processes.py`, `test_a_worker_that_is_forked_while_a_gateway_starts_holds_up_no_read`. It forks at just that moment.
