# A pool that was still at work had half of its files delivered

Area: python. State: fixed.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md). No release has it.

## How it showed

A block of `countdown.delivery` gave a pool its frames, and did not wait for them. The finished ones were delivered, and the block succeeded. The later writes failed, in futures that nobody read.

## Cause

Between two files, nothing on the disk shows that a worker has more to do.

## Fix

The block notes what its own thread or asyncio task starts: tasks of `concurrent.futures` and `multiprocessing.Pool`, and threads and processes that are no daemons. Its end waits for those for up to 5 s. If one goes on, or fails meanwhile, nothing is delivered and the files are kept.

| Option | Why not |
|---|---|
| Look for any busy pool or new thread | A server's other requests would fail each delivery |
| Search the pending tasks for the folder's name | It can be in a global or a closure, and `multiprocessing` does not keep a task's arguments |
| Fail at once | A worker that reports through a queue is still running a moment later, so sound programs would fail now and then |
| Wait without a limit | The tasks of a terminated pool never end, and nor does a loop that was started to outlast the block |

The price is that eight methods of the standard library are wrapped from the first block on, as it has no hook for new work. A block that starts unrelated work of over 5 s is refused, and told to start that outside.

An independent test found three faults in that, and each is mended:

| Fault | Now |
|---|---|
| A block that used joblib or a `multiprocessing.Manager` was refused after 5 s, as their idle workers are no daemons | The workers that any executor or manager starts do not count, and any executor's futures do |
| A task that a task had submitted, or a thread's own thread, was not waited for | Threads and their tasks inherit the block |
| A thread that raised during the wait counted as finished | It fails the block |

[Work that Python's library does not start](unknown-worker-is-delivered-half.md) is still not seen.

## Test

`test_a_worker_that_is_between_two_files_fails_it` and `test_its_end_waits_for_a_worker_that_is_nearly_done_and_for_no_idle_pool` in `python/tests/test_deliveries.py`, each for ten kinds of worker.
