# What an upload proves

## The problem

The page said "Delivered" for files that [joined two sources](bugs/upload-joins-two-files.md), or [had changed meanwhile](bugs/upload-delivers-a-file-that-has-changed.md). It trusted names, sizes and times, and never compared a byte.

The rule: "Delivered" means that the share has the bytes that the chosen files had at the hand-over. A piece is skipped only if it is proven to be the same bytes.

## The design

1. The page reads all files, and takes the SHA-256 of each piece. The hash of those, with the names and sizes, is the key under which the browser keeps the upload's secret.
2. It sends a piece only if that still has its hash. So an upload only ever holds the bytes that its key names, whichever tabs add to it.
3. Before the hand-over it reads all files again, and compares. Then it touches each once more, as the second reading can take minutes.

The portal, its requests and its disk are unchanged. A key that release 0.8 stored matches nothing, so such an upload starts over.

Only this design was built.

| Rejected on paper | Why |
|---|---|
| The portal gives the hashes of its pieces, and the page compares | It saves one reading. But two tabs that have sent nothing yet both pass, and then write into one upload. The hand-over and the note of a delivery would each need a hash too |
| One tab owns an upload, under a lock, and stores each piece's hash | 100 GB have 100,000 hashes, which nearly fill `localStorage`. Plain HTTP has no locks |
| Only the browser's own check of a file's time | It misses a change that keeps the time, as the table below shows |
| No resuming without `crypto.subtle` | The last check needs a hash all the same. SHA-256 takes 25 lines, and a test compares it with the browser's |

## What Chromium 156 tells of a file that changed after it was chosen

| Change | `size` | A slice | The whole file, or its stream |
|---|---|---|---|
| Empty, then filled | 0 | Empty | Fails |
| The same, with its time put back | 0 | Empty | The new bytes |
| Grown | Old | Fails | Fails |
| The same, with its time put back | Old | Ends at the old size | The new bytes |
| Shrunk, with its time put back | Old | Fails | The new bytes |

So the page reads streams. That was not enough for a dropped file, whose stream keeps its first size: the test found that, and the page now asks its entry for the size again. Safari gets slices of large files, as it may read a stream ahead without a bound. That is a precaution: no other browser was tried.

## What it costs

Each file is read three times, not once. These are single runs of a test build, in headless Chromium on loopback, with files in memory, on four crowded cores.

| Upload | Reading | Sending | Checking | Delivered after |
|---|---|---|---|---|
| 300 MB, release 0.8 (a release build) | | 8 s | | 11 s |
| 300 MB | 4 s | 9 s | 2 s | 19 s |
| 5,000 files of 20 kB, over plain HTTP | 17 s | 42 s | 16 s | 86 s |
