# Telling ffmpeg about a refusal

How a probe is recognized, and who is refused after one, was replaced by [one rule](refusals-in-sequences.md).

A refusal must never look like the end of a file. With curl that is easy: fetch the first block before
sending the status, and break the connection if a later one is refused. ffmpeg needs more.

## Probes

ffmpeg finds a sequence's length by opening frames' URLs, and takes any failure for a missing frame.
A 403 there would make a shorter clip with no error at all. Fetching before the status would also
charge a unit for every probe. Yet a probe is an ordinary GET, and curl must get its 403.

So the gateway singles out requests from the `Lavf` user agent for numbered stills. It sends their
headers from the folder's listing and leaves any refusal to the body. It waits 20 ms before it fetches,
in which a probe hangs up, unless the frame before is in the cache, which shows that real reading has
begun. Without that exception the wait would limit a transcode to 50 frames a second.

Other tools do not cause a listing: in a folder of 100,000 frames, reading one costs one unit.

## Measured with ffmpeg 5.1.9

| Case | Result |
|---|---|
| `ffprobe`, 200 MiB movie with its index at the end | 3 units |
| `ffprobe`, 200 EXR frames | 7 units, the listing included |
| Count of 20, movie or sequence, `-xerror` | Prints an error, exit 1 |
| The same without `-xerror` | Prints `Input/output error`, **exit 0** |
| Count used up before a movie is opened | `403 Forbidden`, exit 1 |
| Count used up before a sequence's folder is listed | `No such file or directory`, exit 1 |

The exit code without `-xerror` is ffmpeg's own treatment of a read error. No honest reply that we
know of changes it, so the manual says to pass the flag.

## Keeping a seek cheap

ffmpeg asks for everything from an offset on, and hangs up when it seeks. Whatever sits in buffers
then was paid for in vain. So the send buffer is fixed at 256 KiB, the body goes out in 256 KiB chunks,
and read-ahead starts only at a reply's third block. These sizes were chosen by reasoning; no others
were timed. With them a 2 GiB read ran level with `get` ([downloads.md](downloads.md)).
