# Testing WebDAV, unconfirmed rows and the page

An independent test of [WebDAV for rclone](webdav-for-rclone.md), [the `unconfirmed` row](bugs/killed-portal-counts-unsent-bytes.md) and [the page's fixes](bugs/page-hides-failures.md). It used real processes on a loaded machine, a test build beside the release build of 0.7, and rclone 1.60.1 and 1.73.3.

## Found and mended

| Find | New? | Fix |
|---|---|---|
| A download that is resumed after a plain stop was `unconfirmed` in 5 of 6 plays, and `delivered` in 6 of 6 under 0.7. A portal must be restarted for each new certificate | Yes | A stop ends each reply as a refusal does: no more chunks, and up to a second for the last to leave. 18 of 18 were then `delivered`, down to 20 Mbit/s with a round trip of 100 ms. A paused viewer costs the stop that second |
| Of 32 requests at once for the last page of 150,000 files, 21 got 503, and one link took all the shared memory. The portal grew to 480 MB. Under 0.7 none failed, in 90 MB | Yes | A link's pages with over 4 MiB of earlier rows take turns. None failed, in 184 MB. The last took 15.5 s, and 9.1 s under 0.7 |
| An open page of a following link spent reads that its own files needed, on lists that nobody had asked for | Yes | It only offers the list, unless more is left than the listed files cost |
| "Show the newer version" did nothing, and said nothing, if the folder was gone | Yes | The refusal is shown |
| The row of a file that was deleted while it played stayed after the player was closed | Yes | It goes with the player |
| A portal told rclone to get a new link for [a changed large file](bugs/rclone-cannot-split-a-changed-file.md), which does not help | No | The refusal names the option that does |

## Found and open

- [`rclone sync --checksum`](bugs/rclone-checksum-keeps-a-retake.md) compared only sizes before too, but has lost its notice.
- [rclone's default streams](bugs/rclone-cannot-split-a-changed-file.md) are refused a large file that has changed, as before.

## The choices that were weighed

**Plain `:webdav:` stays refused.** With the guard bypassed by another user agent, `sync` kept an old movie beside a retake of the same size, and exited 0 with no word. Three ways to accept it were thought through, and none was built.

| Accept it | Why not |
|---|---|
| Under a capability that is pinned | A retake is usually sent as a new link, into the same folder |
| Until the device has told two contents of one size | The earlier copy may have come by any other way |
| With no sizes in the listing | rclone takes an unknown size for an equal one |

**One chunk at a time costs little or nothing on a long link.** These are MB/s for 100 MiB over TLS, through `scripts/time-tools/long-link.c`.

| Link | 0.7, three runs | Now, six runs |
|---|---|---|
| 40 ms, 1 Gbit/s | 52.7 to 53.8 | 48.7 to 52.6 |
| 150 ms, 300 Mbit/s | 14.8 | 14.5 to 14.7 |

**`unconfirmed` is now rare in ordinary work.** Twelve downloads that were interrupted at curl and resumed were all `delivered`. It remains after a kill, and for a viewer that stalls, reads all that has reached it, and resumes at exactly that byte. That was 16 of 16 over plain HTTP, and about half over TLS.

**The two movie tests with 80 reads** assert all that they did. They had lost the case of a count that ends as the movie begins. That is back, with 20 reads and no wait for playback.

## What held

- With a gap of one byte after a hang-up, 48 plays gave no `delivered` row, with and without TLS and pipelining. A wrong guess: the first 16 over TLS seemed to give 11. They had measured the gap from the last whole record, and the rest of a record that is cut off has left the machine too.
- Eight pipelined replies came whole, with a row each. A count that ran out counted to the byte. A revocation closed a stalled connection within 2.1 s, also one that was waiting to be refused.
- A home that 0.7 had used, with a killed portal's log, kept its parts. Copies made by `:http:` needed no new transfer under `:webdav:`.
- rclone went on through a renewal. After a revocation it failed, and deleted nothing. One pass copied a file twelve folders down, and a range of frames.
- In ten random trees of linked folders, one pass was enough for wget and for rclone. Both got the same number of files.
- davfs2 and cadaver fail at once, and list nothing.
- `/health` answered probes that close their sending side, and outlasted 300 that hung up.

Not tried: browsers other than Chromium, and a full disk under a listing's record.
