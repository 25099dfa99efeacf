# Trying an upgrade and upload links

Both were tried from the manual, on real processes: 19 hosts as network namespaces on one bridge, each with its own home and ordinary user. Only the render node was root, for FUSE. The machine had a load of 50 to 190, so times are rough.

## From 0.7

Release 0.7 (fd4c3a65) made the group. It had replaced a grantor and taken snapshots, and had 12 devices, two teams, two owners, full, narrow and on-demand mirrors, and over 200 capabilities. It had renewals, revocations, a removal, three links, deliveries with a retake, an exclude, a prune, an ended share, two watches, a gateway, a running job and a fetched folder with unsent edits. The JSON of 42 commands was saved, and the changelog's steps were followed.

**Nothing was lost.**

| Checked | Found |
|---|---|
| Counts, trees, access, versions, owners, teams, usage | The same, but for new fields and the documented slash of following frames |
| The audit's 505 rows | The same with `--mirrors`. Without it 43 are left out, which the changelog did not say |
| Links, one renewed and one revoked | The same URLs gave the same bytes, and 403 |
| Fetched and shared folders | `get` fetched no byte, and `share` made no version. A writer could still replace its own frame, and an open invitation still worked |
| Ten commands of 0.7 against new grantors | Nine exited with 4 and said "too old". `status` says so for each grantor, but exits with 6 |
| `log`, `diff`, `tag`, `revert`, `submit` | They work on 0.7's versions and folders. `revert` left out the excluded file, and `submit` refused an edit whose base had changed |
| Restores of 0.7's backup and of a saved `grantor/`, and the way back to 0.7 | Each gave the whole audit. They went no further than step 2 |

0.7's program calls itself 0.6.0, so `status` lists its devices under that number until they next connect.

## The roll

The group then went to the release of `scripts/next-release.py`, by `docs/upgrades.md`, with one grantor going back on the way. Two old readers read all through it. A gateway served 737 reads, the slowest in 20 ms, and `cat` made 428, the slowest in 190 ms with its start. None failed.

| Found | Cause | Now |
|---|---|---|
| Step 2's "take a new backup" exited with 2, and so would a timer's backups until step 3 reached that device | `backup` read the ledger to check it, and could not read the new format | It checks a later format by the file's hash |
| After `require`, an old portal ran on, logged nothing, and told viewers "This link is not valid" | Only `serve` ended for that cause | A portal, a relay and both watches exit with 4 |
| After `require`, an old `get --watch` ran on in silence, and its folder went stale | The same | The same |

A gateway and a mount stay, and refuse each read. The scripted roll had missed all three, as it took no backup, and had no portal or watch. It now has them.

## Uploads

These ran in headless Chromium, behind nginx with TLS and its default `proxy_pass`. Every delivered folder was compared with its source, and none had a wrong byte.

These held at once: 26 odd names, a path of 3,800 bytes, kills of the portal and the receiver, a renewal, a revocation, a top-up, a count that fits exactly, a disk that fills and is freed, and a restore, after which the page says that its link is not valid and the portal deletes the upload.

| Found | Cause | Now |
|---|---|---|
| Behind nginx, a second visitor displaced an upload that was being sent | "Being sent" meant an open connection. nginx gathers each piece, and opens a connection only to pass it on | The page keeps one request open |
| Behind nginx, 5,000 files took 27 s of the portal's processor. A piece of 100,000 files took 139 ms | Nothing held the upload, so each piece read its whole list again | The same request holds it: 3.8 s, in a test build. Both uploads took 15 s |
| The page said "too little room" of a folder that had been published, in 2 of 3 kills amid the hand-over | The portal had no note yet, and repeated the `put`, which costs units. That could also bring back a folder that the owner had filed away | Each attempt has a delivery name, as `submit`'s do, and the group says whether it was published |
| Two uploads of 63 MB filled a disk of 105 MB, and neither could end. An abandoned one locked out the next | Each was compared with the free bytes alone, and only the count made others give way | The bytes that are still awaited count, and the disk displaces as the count does |
| A list of 570 kB took the portal from 75 to 668 MB, under a link of 20 units | The price was found by keeping the path of every folder | It compares sorted neighbours: 66 MB |
| A list of over 6 MiB got nginx's 502, which the page repeats for ever | The portal hangs up amid the body | The page measures the list first |

Other ways to see who is sending were rejected on paper. A time since the last piece is another timer: six pieces take 50 s at 1 Mbit/s, and a visitor who starts over would be locked out for as long. A WebSocket does not pass a default nginx. The open request takes one of a browser's six connections over HTTP/1.1, so at most three tabs keep one. Eight tabs at once all delivered.

Reserving the disk with `fallocate` was rejected too. An upload that was abandoned at its first byte would then keep its whole size from other links.

### What remains

- Chromium hides things from the page. A dropped folder lacks its symbolic links. "Choose a folder" also leaves out empty folders and names that are not UTF-8, turns a backslash into a slash, and did nothing for a folder with a broken link. The page can only say how many files it got.
- The first upload also pays for the link's own folders, if they do not exist. A count that is short by just that is refused after the sending, and goes on after a top-up.
- A renewal amid the hand-over pays again for what the receiver had staged.
- The group remembers a device's last 64 delivery names. If the portal makes more before the page asks again, the `put` is repeated as before.
- An abandoned upload of one link does not make way for another link's.
