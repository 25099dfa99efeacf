# What a look-up in the mount costs

**Problem.** The kernel looks up each part of a path before it opens it, and needs a type and a size.
Peers tell those only for a unit. A folder of 100,000 frames must not be listed to open one, and a
small file may cost little more than one unit in all. Only the last option was built; the other costs
follow from the protocol.

| A look-up is | One frame among 100,000 | Reading 50 small files | `stat` of 50 files |
|---|---|---|---|
| A listing of the parent | 1, 6 for its folder, and 1 for each folder above | 51 and the folders above | 1 and the folders above |
| A `stat` of the path | The same and more: `stat` of a folder lists it | As above | As above |
| A read of the first block | 1 | 50 | 50, and up to 50 MiB moved |
| The same, but list after two files go unopened | 1 | 50 | 3 |

The read proves a file's size and brings the bytes that are usually wanted next. For a folder or a
missing name the peer refuses, which is free, so a count of 1 survives a deep path and a typo. The
price is that "this is a folder" is one peer's word until the folder is listed. A peer that lies about
it causes an error, never wrong bytes.

Listing at the second look-up in a folder was the first plan. It would charge a reader of two small
frames for six pages, so only files that were *not opened* count.

The listing matters for more than cost. ffmpeg finds a sequence's end with `stat`, and takes any
failure for the end. With a count of 12 and 40 frames it now sees 40 and fails at a read. The first
three probes can still be refused; see [hidden-refusals.md](hidden-refusals.md).

**Wrong guesses.**

- I relied on the kernel to remember folders. It remembers a *spelling*: the other Unicode form of a
  folder's name came back as a new look-up, and with the count at 0 a cached file gave EDQUOT.
  Look-ups now ask the inode table first.
- The test that revokes a transcode in mid-run saw ffmpeg succeed. The audit trail said why: 61 units
  served before the revocation. ffmpeg had read all 60 small frames to learn their format before it
  wrote a byte. The test now passes `-probesize 32`; its assertions are unchanged.
- I took it that the block cache hears of every revocation that the mount does. A *listing* that a
  peer refused went past it, so cached files stayed readable until the next poll: 11 of 60 runs of
  `oiiotool` succeeded after `ls` had been refused. The test caught it in one run of four. Every
  refusal now goes to `BlockReader::learn`, in the gateway too.
- I meant to use FUSE's `auto_unmount` for killed mounts. fuser refuses it for ordinary users before
  fusermount3 3.15, and Debian 12 has 3.14. A one-line shell now waits on a pipe, and unmounts only if
  the folder no longer answers, so that it does not take away a successor.

**Times.** A share keeps none. One fixed time is stable, but tools that compare size and time would
miss a re-rendered frame of the same size, which uncompressed frames always are. The time of mounting
is not stable. So a file's time was drawn from its hash, which misled `cp -u`: see [dates-and-damage.md](dates-and-damage.md).
