# A stopped `share` held up an artist's save

Area: watching. State: limit.

## Found by

An independent tester, at 80544e2a.

## How it showed

`share` was stopped, as by Ctrl-Z, between taking a lease and giving it back. A save of that file then waited until the kernel ended the lease, which takes 45 s.

## Fix

The lease's signal is now `SIGCONT`, so the writer wakes `share`, which gives the lease back and carries on. No signal wakes a frozen container, which is a [stated limit](../../docs/watching.md#limits).

## Test

`a_process_that_is_stopped_while_it_asks_holds_up_no_writer` in `crates/host/src/writers.rs`.
