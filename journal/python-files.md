# The Python file object

**Problem.** Reads go through the gateway, which reads ahead within one reply and charges for what it
fetched. Python must choose the ranges. Only the last option was built.

| Option | Why not, or why |
|---|---|
| fsspec's buffered file | It needs the size before it reads, which is a unit more for each file, and its default block of 5 MiB makes a header cost 5 or 6. Still available through `cache_type` |
| One open-ended range for each seek | The gateway fills the socket's buffers, so a probe pays for blocks that nobody reads |
| Ranges that end at a block, and grow by half of what was read in a row | Kept. The first range also tells the size |

Measured by the tests: 20 MiB and a byte, in reads of 1,000 bytes, cost 21 units; three probes cost 3;
30 small files and their listing cost 31. 1 GiB in reads of 128 KiB took 1.58 s, beside 1.57 s for
`get` (medians of 3, on a shared machine at a load of about 20).

**fsspec's defaults hide refusals.** Its `exists`, `isfile` and `isdir` turn errors into `False`, and
`walk` skips a folder that it cannot list, so `glob` and `get` would quietly return less. All four
are overridden. Its `get_file` writes straight to the final name, which would leave a short file.

**A gateway's life.** fsspec keeps an instance for each thread, so gateways belong to the process
instead. Linux's parent-death signal follows the *thread* that started a child, so each gateway is
started by a thread of its own that lasts as long as it does.

**A folder of several versions.** Each request to the gateway gets the newest version, so a recursive `get` under a capability that follows
could copy one file from before a publication and the next from after it, and return. A test that publishes from the callback shows it.
Pinning with `delegate` would need a free leaf and reserved units, and a version in the URL is a new part of the gateway; neither was built.
`get` now lists its source before and after, and raises if the two differ. A folder that did not change is not paid for again.
