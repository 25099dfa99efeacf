# A misled player on a pinned mount gets a frame that another process has just read

Area: mount. State: fixed.

No release had it.

## Found by

Reading the code, when pinned mounts [stopped taking `open`](../mount-round-trips.md#what-open-did). It was listed as a race that a player would have to win at every frame.

## How it showed

That was too kind. A player takes frame 3 for missing, and opens frames 1 and 2. If a second process reads each between the player's `open` and its `read`, the player gets both and ends early with no error. A test that takes those steps in order fails every time.
A player whose first read is past the first page needed no second process at all, by the code. Every byte was right, but the clip was short, which is a wrong answer.

## Cause

The mount dropped the frame's first page when the player opened it, so as to refuse the read of that page. All processes share the page cache, so any of them could fill the page again.

## Options

Only the last was built. The others were judged from how the kernel's FUSE client works.

| Option | Why not |
|---|---|
| Take `open` again | A repeat of 10,000 small files takes 1.5 s, not 0.1 |
| Refuse the request for attributes that precedes the `open` | `stat` sends the same request, and a refused `stat` misleads again. Only `/proc/PID/syscall` tells them apart, and Ubuntu hides it |
| `FUSE_AUTO_INVAL_DATA`, which asks for attributes at each `read` | `mmap` and `sendfile` do not ask |
| **Give that `open` an inode of its own** | Chosen |

## Fix

The request for attributes gets ESTALE, and the kernel looks the path up again. The look-up gives a new inode, whose page cache is empty and whose name the kernel may not keep. Its first read, at any offset and by any means, comes to the mount. `stat` still shows the usual number.
A refusal now expires the attributes of all known frames of its sequence, and not only of those that were read.

The price falls only on a sequence that some process is misled about:

- The kernel drops the frame's cached pages, so other readers get it from the mount's cache again.
- Where `/proc/PID/syscall` is hidden, the misled process's `fstat` of a frame that it opened before the refusal fails with ESTALE.

One order of events is still not excluded by the code. Another process's first look-up of a frame is answered before the refusal, and reaches the kernel after it. The player then opens that frame before anyone has read it, and the other reads it first.
The player would have to meet that at every frame, so it cannot have found any of them before the refusal.

## Test

`mount::page_cache::a_misled_player_gets_no_frame_that_another_process_reads_meanwhile`, with and without the right to see system calls. Before the fix it got both frames by `read`, `pread` and `sendfile`.
