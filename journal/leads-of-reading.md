# Leads on reading

| Lead | What was tried | Result |
|---|---|---|
| ffmpeg exits 1 on DASH in a single file | ffmpeg 5.1.9 with `-xerror` read one clip from a gateway, from `rclone serve http` and from the disk | ffmpeg's fault. It exits 1 on all three. It asks both servers for the same ranges, and gives 58 of 100 frames |
| A write between the last check of `get --watch` and its rename is lost | Read only | [Mended earlier](bugs/r8-save-before-rename.md). The names are exchanged, and the old file is judged again. `a_save_after_the_last_look_is_kept_and_named` tests it |
| rclone exits 0 with nothing, or with a listing | Run | [Mended](bugs/rclone-copies-no-folder.md) |
| A time in the marks could disown a copy on FUSE | Three versions each on sshfs, bindfs and rclone's mount | The same files as under release 0.6 |
| A readmitted device's mounts and gateways stay revoked | Run with a gateway | [Open](bugs/readmitted-gateway-stays-revoked.md) |
| A stopped mount holds its callers | Run | [Open](bugs/suspended-mount-holds-its-callers.md) |
| `MAP_POPULATE` hangs if the mount may not signal the program | Run | [Open](bugs/unsignalled-mapping-hangs.md) |
| `wget` uses up a link whose folders link to each other in long circles | Eight shares of 3 to 9 folders, with links through subfolders and in rings | No longer shows, since a pass prices such routes. The rings took at most a fifth of one pass. The price can be far too high: three passes gave 71,369 reads where wget used 90 |
| `--passes` runs out | Run with one `get` for each file. A crash under pooled children or late members was not staged | [Open](bugs/get-for-each-file-runs-out.md) |
| `If-Range` with a date gets the whole file | Read only | No bug. The bytes are right, and HTTP allows it |
| A portal that stops just after a download reports it at its next start | Read only | No bug. The outbox keeps the row, so it is late and not lost |
| `renew` cuts a link's downloads. A removed portal runs on | Read only | Mended earlier: replies follow renewals, and [a removal ends the command](one-lifetime.md) |
| A mount shows a new hard link as a separate inode | Read only | No bug. [Every name has its own](no-hard-links-in-copies.md) |
| "Overloaded" at a publisher with a full uplink. A listing that waits 47 s at 500 kbit/s. Refusals that take 200 ms. A gathered reply's memory. Caches of a member that is put back within a second. wget's folder behind `--url` with a path | Not tried | |
