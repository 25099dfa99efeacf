# The portal's page hides failures, and shows old facts

Area: people. State: fixed.

## Found by

A studio's week, played from the manual in Chromium.

## How it showed, and the fixes

| Fault | Cause | Fix |
|---|---|---|
| "More than this link has left" stays after a top-up | Only the server wrote it | The status has the count, and each row its price |
| A frozen picture in full screen | Nothing shows over a full screen | The page leaves it once the player has run dry |
| "Download checksums" shows nothing for 55 s without a peer | The page did not follow that download | It does, as for a file. A refusal also stands while the browser repeats the request |
| Nothing for 40 s after a seek at a suspended portal | The question about the status hung too | Four seconds of silence are told to a viewer that waits |
| Of two failed downloads, one nameless notice | The page kept one failure | Each row is marked until it is begun again, and the notice names its file |
| On a phone the notice covers the controls | It lies over the page | The player moves clear of it, and it can be closed |
| An old list under "always the newest version" | Only a click fetched the list | A visible page follows |
| Byte order, and no page numbers | The listing's own order | Natural order over the whole folder, and numbers |

## What was weighed

- **A list that always follows** costs a read for each version. A farm makes several a second, so a forgotten tab would spend 1,800 reads an hour. The page fetches three lists unasked, and then offers the next.
- **A plain time-out on the status** would be wrong beside six downloads, behind which a browser queues the question. Silence counts only while something waits, and beside at most four.
- **Natural order** needs all the rows before a page in memory. Reserving that from the link's own 96 MiB was built first: beside 100 paused viewers, page 15 then waited 30 s and got 503. It now comes from the common budget, as the rows arrive, and [one link's large pages take turns](../testing-the-portals-webdav.md). Pages that start at a name would need no memory, but allow no jump to a number.

## Tests

`tests/cli/portal/notices.rs`, in Chromium.

Two older tests gave a movie 20 or 30 reads, and waited for it to play 0.2 s. Chromium stops at the first refusal, whatever it has buffered. Under release 0.7 that came after 0.11 to 1.36 s, and twice in six runs before 0.2. They now give 80.
