# One rule for a refusal in a sequence

[A test of this rule](testing-readers.md) narrowed it in the mount: a refused `open` no longer counts, nor does a name that turns out to be missing.

**Problem.** A player measures a sequence with look-ups, and takes a refused one for a missing frame. Release 0.5 had two defences that both guessed.
The mount asked whether the process was named ffmpeg, ffprobe or ffplay, and had three other tests for the rest. The gateway had 131 file endings, sorted into stills and streams.
Testers kept finding the next miss: `a.mov.%04d` and `p.%04d.ts` gave short clips under `-xerror`, and a player under another name ended early if a top-up came just before its first `open`.

**Rule.** A process that was refused a name cannot go back in that name's sequence until the name is answered. A sequence is all paths that differ in one number. It is in `crates/client/src/misled.rs`, and does no I/O.

ffmpeg's `img2dec.c` was read for this. It tries up to five first frames, gallops to the end, and only then opens the first frame that it found. Its probes are opened with no options, so they carry the `Lavf` user agent even if the user set another.

## The mount

All options but the chosen one were weighed by argument, and not built.

| Option | Why not |
|---|---|
| Refuse every sibling until the refused name is answered | A worker that fails one task in an outage, and goes on to the next shot, would be refused every shot for ever |
| Exempt a process that has opened a frame, as 0.5 did | A player that opens the first frame to learn the format, and then measures, ends early |
| Repeat the refused look-up at the `open`, as 0.5 did for folders | After a top-up it succeeds, and the player still has its short list |
| **Refuse only going back, and forget the refusal once the process opens a name that it has just sought** | Chosen |

The price: a script that checks its shots, is refused some, and reads the others after a top-up is now refused until it checks again. Its calls are a player's, and so is its mistake: it would skip those shots with no error.
0.5 served it unless it had also found an end. The log now names the path to ask for.

`/proc` is now read only while some process has an unanswered refusal. 0.5 read it twice for each look-up and open of a numbered file.

## The gateway

ffmpeg's probe and its real open are the same bytes on the wire. A refused probe must not fail, or it passes for the end. A refused open of a lone file must fail, or `ffmpeg -f s16le -i r1.pcm` writes an empty output and exits with 0. That conflict is why there were lists of endings.

| Option | Why not |
|---|---|
| Break the body of every refused numbered name | No state, but the lone file above exits with 0. A test of 0.5 forbids that |
| Give the status at the first name, and break the body once a sibling was asked for, by anyone | A refused first frame makes the clip start late. A batch over `ep1.srt`, `ep2.srt` looks like a sequence |
| Hold a refusal against all callers | One outage stops every other reader. A second run of the same ffmpeg is refused its first probe, and never reaches the name that would free it |
| Hold it for a moment | That rests on a clock |
| **Find the caller's process, and use the mount's rule** | Chosen |

The gateway already asked the kernel whose each socket is. The same answer has the socket's inode, and `/proc/PID/fd` leads from that to the process. Known players are searched first, then the newest processes.
The first refusal gets its true status, and the rule stops a late start. From a process's second name on, the body is broken as before, which also keeps `ffprobe` from printing a short length. `ffprobe` ignores a failed open, so a process whose first name was refused is also shown no missing frame. It finds no end, and fails. A mount cannot do that without making up entries. A process that cannot be found gets the first option, which is safe under `-xerror`.

Frames are now redirected to their hash like any other file. The first version then lost sight of the frame before, and waited 20 ms for each: 500 small frames took 12.6 to 13.2 s under a capability that follows.
With that mended, three alternating runs on a loaded machine gave these times, for a test build beside release 0.5:

| 500 frames of 64 by 64 | 0.5 | Now |
|---|---|---|
| Pinned | 0.95, 0.82, 0.96 s | 1.50, 1.28, 1.11 s |
| Following | 0.78, 0.61, 0.83 s | 1.56, 0.94, 1.23 s |

So a frame costs up to about 1.6 ms more. How much of that is the search in `/proc` was not measured.

## Images that are cut short

The list of stills had a second job: ffmpeg got an image only once all of it was fetched. Sixteen formats were cut in half and given to `ffmpeg -xerror` 5.1.9.
It exited with 0 for OpenEXR, JPEG-LS, lossless JPEG, QOI and Sun raster, and failed for the other eleven.

The first plan was to hold back what has an `image/` content type. The library that gives the type does not know `.exr`, so that would have let half a frame through in the commonest format of a studio.
An unknown type therefore counts as an image too. The cost is that `ffprobe` of a movie of unknown type, if it fits the cache, pays for all of it.

## Names outside the grant

A job that is granted one frame too few sees ENOENT, as it must. `unmount --check` lists such names and still exits with 0: ffmpeg alone seeks a frame past the end of every shot that is granted by its frames.

## What no rule can do

A program that reads until the first failure and ignores the error never comes back to be refused. Only the mount's count of refusals tells of that.
