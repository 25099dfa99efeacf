# Time never outweighs a sign of a writer

This amends [a lease or a rest](rest-or-lease.md).

## The problem

Release 0.6 stopped counting opens and closes, and went by time alone where the kernel gives no lease. A tester's four scripts showed the price: three published half of a file, and one never published a busy file. Release 0.5 passed three of them.

## The rule

The kernel's answer still decides where there is one. Otherwise a sign of a writer holds the file back for as long as it stands. Only a file with no such sign is finished by resting. No opens are counted, and one close still finishes nothing.

| Sign | It ends when |
|---|---|
| A watch has seen a write, and no close since. It follows renames, also from an excluded name | The file is closed, replaced or deleted. A stated `--settle` overrides it |
| `/proc` shows a process with the file open or mapped for writing | That process lets go |

`/proc` is searched only for a file that has otherwise finished, and once for all files that have not changed since.

## A new date looks like a write

Setting only the modification time, as `touch -c -m` does, raises a write's event and no close. Under the plain rule a copy that is dated in that way would never be published.
So the hold stands only if the file's time is no earlier than the event could have been. A new file that has never been closed is held whatever its date.
A file that is shortened by name cannot be told from a paused writer's. It waits for a `touch` or a stated `--settle`, and the watch reports it after ten minutes. That is rarer than a renderer that pauses, and loses nothing.

If the kernel's queue overflows, the watch forgets all writes. Any close may have been lost, so keeping them would leave finished files of a large copy unpublished for good.

## A file that is saved without end

| Option | Verdict |
|---|---|
| Take it at any close | `touch` beside a running writer [publishes half](bugs/second-close-publishes-half.md) |
| After the rest, take it 3 s after a close | A file that is saved each second is still never published |
| **After the rest, take it at a close, if at least two closes have followed writes** | Kept. Its time of change must be as that close left it, since another machine's writes raise no event |

A program that keeps closing a file which another keeps writing can still mislead that.

## Another machine's clock

Reading the server's clock from a file of our own was rejected. It needs a writable folder, and some FUSE disks take the time of change from a date that the writer can set. So `share` ignores a remote disk's dates.

## What it costs

- On NFS, SMB and FUSE, a `share` that finds any new or changed file takes a minute, also if that file is old. It took 3 s. All files rest together, and `--settle` shortens it.
- A plain `share` by an ordinary user still cannot see another user's paused writer.
