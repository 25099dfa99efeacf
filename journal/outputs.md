# Output never decides an outcome

## The problem

About fifty places printed a result with `?`, and the log wrote from whichever thread logged. So the reader of a command's output could skip its work, change its exit code, or stop a server.

## The options

- **Reorder each command, so that it prints last.** A receipt must be seen before `--wait` has ended, and a watch prints for ever.
- **Ignore errors of writing.** Then `grant > /full/disk` succeeds, and the capability's id is lost.
- **One queue for each output, and one verdict at the exit.**

## The choice

The last. `Output` only queues, and a thread writes. `Output::exit` is the one way out of the process:

| The command | Its result | Exit code |
|---|---|---|
| Failed | Any | Its own |
| Succeeded | Written | 0 |
| Succeeded, and only lists or reads | Its reader left | 0 |
| Succeeded | Not written otherwise | 1 |

If both outputs are one file, they share a queue, so their order stays. `cat` writes past the queue, since its reader should set its pace.

At the exit a result is waited for without limit, as a pager may take an hour. Notes in a pipe, and anything after a signal to stop, are given up after 2 s without progress. That timer decides only how much of a log is lost, or whether a stopped process exits 0 or 1.

## The cost

A process that is killed can lose the last lines of its log.
