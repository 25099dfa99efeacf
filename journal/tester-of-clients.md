# An independent tester of the clients and connectors

It read the changes from 95581f69 to cfd53881, and tried the unchanged programs. It found 17 bugs, 7 of them new since 0.6. Their scripts are in `scripts/known-bugs/clients`.

## What held

- 150 s with 32 kills and pauses of grantors and peers: 257 confirmed `put`s, and 4,926 reads by `cat`, `get`, `run`, the mount, the gateway, the portal and Python. No byte was wrong, each path kept its last confirmed take, and `get --watch` caught up. Three more reads by `run` exited with 7.
- 13 of those reads had a take older than the last confirmed one, as did 5 of 2,023 with no faults. The manual allows a short lag, which was not timed. No device went back a version, in 766 rounds and 60 pauses of a gateway.
- One pass paid for 120 frames under 3, 12, 40 and 120 pooled tasks in turn.
- rclone, wget, curl and ffmpeg gave right bytes or an error for files that had changed.
- Ten writers of pandas, NumPy and Pillow delivered. Nine failing ones of pandas and pyarrow delivered nothing. `generic` raised its refusals.
- `get --delete` updated copies on six kinds of bindfs mount. As a user other than root, `get` and `put` named what they could not read or write.

## Leads

- A file or folder that the share renames loses the user's private mode. An update also widens an ACL's mask from `r--` to `rwx` under the umask 002.
- A generator that is dropped inside `with fs.transaction` takes its caller's writes with it, in silence. A coroutine that outlives a failed block delivers its later files.
- Without `--output`, `run` exits with 0 at once, and a leftover process then finds its input missing.
- DuckDB's `COPY TO` fails under a write capability. The cause was not traced.
- Two faults also show without Countdown. `open(url, "wb")` of fsspec's `generic` writes nothing, and raises nothing. rclone skips the files of a folder with a colon in its name.

## Not tried

The mount and `run` as a user other than root, since only root could open `/dev/fuse`. Also browsers, TLS, exFAT, sshfs, and any Python but 3.11.
