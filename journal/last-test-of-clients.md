# The last test of the clients and connectors

An independent tester ran 655e7811 as separate processes. Python and the guides ran as root.

**Found:** [a job's output opened by `cp -a`](bugs/copied-mode-opens-a-jobs-output.md), [files joined behind a descriptor](bugs/python-get-joins-files-in-a-descriptor.md), [a name that `put` respells](bugs/put-respells-a-name.md), and a cut shot that stops [an update](bugs/cut-shot-stops-an-update.md) or [a delegation](bugs/cut-shot-stops-delegation.md). Each showed in 3 runs of 3, and its control passed. Release 0.6 fails all five. Only the joining is new.

| What held | Count |
|---|---|
| The README's own-folder steps, and the guides but for the lost server | 8 guides; only parts of "reading too fast" |
| Random edits, moves, swaps and links under `share`, `--path` and `--watch`, compared with a mount and `get --watch`; without `--watch` also with `get` and Python | 349 rounds |
| Two writers, a scratch folder, a watch, prunes and readers at once | 87 deliveries, 31 shares, 33 jobs; 2 of 66 `get`s met a documented `replaced` |
| Odd names through `grant`, `get`, `put`, `share`, `--expect`, the mount, wget, rclone and Python | 29 names; `--expect` trims a trailing space, and wget refuses `%04d` as documented |
| pandas, pyarrow, NumPy, Pillow and others, writing and reading back | 39 of 42 ways; the rest are fsspec's own faults, or the mode `x` |
| A pause of 75 s in `cat`, `get`, `put`, `run`, the gateway, the portal and Python | 7 of 7, within one pass |
| Lost files that no mirror got (624c96d0), beside an on-demand mirror or a second publisher | 4 cases |

## Leads

- `share --path a --path b` exits 3 and publishes nothing once the deletion of `b` is published. So does a restart of that watch.
- Since 624c96d0, `--keep-deleted` can meet the check for a missing disk, if the unmirrored files were most of the share.
- A whole `get` once exited 6 with "no reachable peer holds this path", and named no path.
- `get --path` of a bare pattern that matches nothing blames frame 0000.
- Without `--output`, `run` exits 0 while a process that the job left behind loses its mount.
- Not tried: a mount as another user than root, and the portal's page in a browser.
