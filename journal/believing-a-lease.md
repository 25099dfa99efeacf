# Where a lease is believed

What this says of files without a lease is replaced by [a lease or a rest](rest-or-lease.md).

## The problem

[Finished files](finished-files.md) rested on the kernel's read lease, and on a short wait where there is none. Testers published half a file in four ways: on FUSE, on overlayfs, after a pause, and under a false date.

## The rule

| The file | Is finished |
|---|---|
| Has a lease on a listed local file system | At once |
| Has a lease on overlayfs | At once, unless `/proc` shows a writable mapping |
| Is local, with no answer from the kernel | When a watch has seen it closed by all that it saw open it, and has seen the whole save if the file is older than the watch. Or 60 s after its time of change. One that was written through an open and never closed settles only in a stated time |
| Is anywhere else | The same, once this process has also seen it stay the same for 3 s. Or, whatever its dates say, once it has seen that for 60 s |

## Options

| Option | Why or why not |
|---|---|
| A list of file systems that are not believed | Each new one would start out wrong |
| Always watch a remote file for 60 s | Every `share` of a change on NFS would take a minute, even for last week's files. The chosen rule fails only if the server's clock is nearly a minute behind and the writer pauses for 3 s |
| A plain `share` waits the 60 s | The person who could say that the render is still running learns nothing. It refuses, and waits only for a time that `--settle` states |

## What cannot be seen

A file whose writer has paused has the same bytes, size and times as one that was closed at that write. Only the kernel that has the writer's descriptor can tell them apart. So without its answer, or a watch's events,
a pause of over 60 s passes, and any other limit would have its own such pause. `sharing/paused-writer-publishes-half` shows it, and so has to take a minute.

NFS 3 has no open and no close. The server's kernel opens a file for a burst of writes and closes it afterwards, so a client's pause looks like the end of a save. That has no script, as the kernel of the test machines has no NFS.

## Cost

On NFS, SMB and FUSE, a plain `share` with changed files takes 3 s longer, and is refused for a minute after a change unless `--settle` is given. A watch there publishes some seconds after a close, not 0.1 s. No real NFS or SMB was run.
