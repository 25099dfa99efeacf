# Moved from the manual of reading

The manual says what a user can rely on. These reasons and inner details left its pages on access and reading when those were shortened for release 0.8. They held then. Each is under the page that had it. The last section has the figures of release 0.6 on many machines.

## From [architecture.md](../docs/architecture.md)

- Far from the grantors, a new process also asks through a mirror at its own site, and the grantor signs the answer.
- Each device tells a grantor its distance, as the kernel has timed it. Two devices are at least as far apart as their distances differ, so a route can name the peers that may be near. A reader's own connections then decide.
- A light reader has one home, and a busy reader several. A leaf keeps at least a window's worth of reads open.
- A peer counts as stalled if it has said that its disk hangs, has made no progress for seconds, or is silent while another peer answers.
- On a miss, the mirror joins any fetch that is bringing the pieces. The source asks the grantors, once for each version, whether a live capability names that version.
- What a mirror fetches for another mirror comes from the publisher, which never fetches. A mirror that keeps no full copy may also ask the full copies at other sites. So every chain ends, and no two mirrors can wait for each other.
- A device keeps whole blocks for all its readers, each encrypted under a key that is made from the block's own hashes. A reader that finds one reads a single byte of it from a peer. That spends the unit, and its proof gives the key and the hash, so the cache decides nothing.
- A peer's next batch leaves when the last is answered, so a busy leader gets larger batches and not more of them.
- A mirror that has served a leaf nothing and finds no source gives its spare units back, unless it is one of several homes.
- A leaf of a busy share gets credit in the entry that issues it, so its first read waits for no other commit. It keeps credit until it has a busy home, or has been idle for 8 s. Credit and spare units together are at most half of what a count has left. The leader advances credit only to nearby peers that it has *enrolled* in the log, so a later leader knows whom to ask. A peer stays enrolled while it has readers and answers.
- A peer that gets no answers *renounces*: it asks for nothing, and gives back any grant that it may have missed. So a peer that can send but not hear holds no window.
- Peers connect to every grantor, and send batches to the leader, or through a follower if they must. Other devices connect to the nearest follower, or to a leader that is nearer still. When an answer is overdue and the grantor cannot account for it, the device probes the other grantors, and moves to the first that answers.
- A grantor greets peers, joining devices and other devices from separate bounded queues, so a crowd of one kind cannot shut out the others.
- An [edit capability](../docs/editing.md) is two records, in two trees of counts. Every revocation that names one also names the other, and the ledger's check fails if they ever differ.
- A grant to very many holders is sliced, and its last entry gives them all their units. Long queries run on a copy of the ledger, and hold up neither routes nor refills.
- A mirror stores each file once, by hash, so one fetch serves every version that has the file. `crates/mirror/src/plan.rs` decides which versions to fetch, and `crates/mirror/src/gc/plan.rs` what to delete. Neither does I/O.

## From [capabilities.md](../docs/capabilities.md)

- A dry run then fails if a holder is unknown, or if the parent cannot cover the `--reads` or `--passes` that you gave. It checks no quota or limit on leaves.
- `caps` and `tree` mark a low count, and a command that is given the share's name warns. `delegate` and `top-up` exit with 4 if they are given reads for a count of writes, or the reverse.
- `grant` and `delegate --passes` add the slash if the sequence names only folders. `delegate --reads` does so only for a name with no extension, which costs the parent a listing. Other commands, such as `get`, `share`, `mirror add` and `revoke`, take whatever has the names.
- In a revocation, a member's leaf also stands for its leaves under the other ids of its team's grant, until the member is admitted again.
- If P is a symbolic link or lies behind one, `revoke --share` also ends: Grants of the link's latest target. A deleted link is sought in the last 16 versions. Each grant or `--pin` child that is pinned to an earlier version, and covers what P led to there. Links inside a named folder are not followed. The command also revokes and names each capability that pins a version which no appointed peer holds, since a mirror that returns could serve a link's target there. If it exits with 3, it only names them. Looking up a link needs a peer that has it, so repeat the command if it exits with 6. It goes on exiting with 6 while a capability pins a version of which mirrors hold only other paths: revoke that capability. It exits with 3 if no grant or recent version has P, which is usually a typo. A grant that is made while the command runs may stay. Over 4,096 scattered targets are revoked in parts, and the receipt may then count some units twice.
- A capability works only once its issuer has the id. `grant`, `delegate` and `link` print the id, and then confirm that to the grantors. Until then `caps` does not list the capability, and `show` and `access` call it `unconfirmed`. A read or a delegation under it waits for 1.5 s, and then exits with 6. If the command is killed or fails before it prints, nobody can use the capability, but it may hold its count and a leaf. If it fails after printing, the id may or may not work. Either way the next command in the same home that asks the group, other than a `grantor` command, revokes the capability, and `revoke --request` does so by hand with the name that the error gives. So **use an id only if the command exited with 0**.

## From [teams.md](../docs/teams.md)

- The receipt of `remove --team` also counts members that were removed earlier.
- Each grantor keeps its own record of last contacts, in `contacts` in its home. A clean restart keeps the count of idle time.

## From [portal.md](../docs/portal.md)

- A link's pass pays for each folder's checksums, and for a copy of what each symbolic link leads to. It adds a third, or at most 256 reads, for seeks. In Chromium, a dozen fit, or fewer in a private window.
- wget and rclone get 508 for a linked folder that has a link back to where they came from, or that lies behind more than three links. A pass pays for no such route. If pricing the others takes over a million steps, `link` asks for `--reads`.
- A page lists 2,000 folders and 2,000 files, in natural order: `a`, `v2`, `v10`, `Zebra`. It shows what its link has left, and why a player or a download has failed. A failed download stays marked until it is begun again. A notice goes within seconds of its cause, and a movie then goes on from its place. Escape closes the player.
- With `--follow`, a visible page fetches its list again when the share changes, at the cost of a page. After three such lists with no click or key it only offers the next, so that a forgotten tab does not use up the link. It also only offers one if the listed files need all that is left. A click always plays or saves the newest version.
- The row says `unconfirmed` instead if the file is whole only with bytes that may not have left. Those are all of a reply that was under way when the portal was killed, and the last few KiB before a hang-up. A portal that is stopped waits a second for its last few hundred KiB to leave. So a download that is resumed across a stop is `delivered`, unless its viewer was paused or slower than about 3 Mbit/s.
- If the share excludes some of an upload's names, the page lists them and asks before it sends the others.
- Unfinished uploads of a revoked link are deleted when the portal starts, or takes another upload.
- A connection that has shown no link gets one request of 32 KiB, and the oldest makes way. Of the 384 MiB for replies, read-ahead may take 256, and one link's listings 96. A late page of a huge folder needs about 250 bytes for each earlier row. Beyond 4 MiB, one link's pages take turns.
- On loopback, one EPYC core sends about 1,000 MB/s over TLS, as nginx does. Beside 200 viewers a movie starts within 130 ms. If all start together, the last takes 400 to 750. `python3 scripts/bench portal` measures both.

## From [get.md](../docs/get.md)

- `--adopt` also renames a file that the share lacks, if release 0.6 fetched it from a share that a restored group cannot name. `get` then exits with 2.
- When `get --delete` brings a folder that is behind to the newest version, it names those of your own files that have left the share, and you must move them away. In `--json`, `untouched` files were found in place or have your mode, and `reset` ones are in a copy too old to say whose the other bit was.

## From [mount.md](../docs/mount.md)

- The background process keeps none of its caller's descriptors, locks or working folder.
- `unmount --check` also exits with 7 if the job read a numbered file, and had the length of its sequence from another version, by a listing or a missing frame. If the sequence was listed with several lengths, and the frames that were read fit none, each listing counts. Other changes to files that nobody read do not count.
- Files show the owner's modification times, with one exception. A change reaches the reader some time after the owner made it. Anything built from the old bytes meanwhile would look newer than the change, so `make` would not rebuild it. The mount therefore dates such a change at the moment when it first shows the change. It also moves a time on by a second where `rsync` would otherwise see no difference.
- When memory and disk are both full, the mount hands unread blocks to the kernel's page cache. After a program has looked at two files in a folder without opening them, the mount lists that folder.
- A device's mounts, jobs and gateways share whole blocks of 32 KiB or more, in `cache/blocks` in the home, which `--disk-cache` also bounds. A cached block still costs each reader its unit, and its key comes with the peer's reply. A home on a network's disk shares nothing, and one in memory uses at most a quarter of it. A block is deleted when its last reader is revoked, or within ten minutes of that reader's end. A process, `countdown purge-cache`, stays behind for that. If it is killed, the device's next reader takes over. You may delete the folder at any time.
- Linux repeats a refused read without end for `MAP_POPULATE` and `mlock`, which is why the mount kills such a program.
- A refusal of the kernel's own read-ahead fails `unmount --check` too. A folder that was seen before can still be entered in an outage, so a job keeps its working folder.
- If no grantor answers, the mount asks a peer whether it is revoked, which is free. A team member then gets EIO until a grantor says whether its leaf was only renewed.

## From [run.md](../docs/run.md)

- `run` exits with 1, and names the process, if a leftover stays while the output has not changed for 5 s, or if one fails that may have written. Any that ran while the output changed may have, unless it wrote no byte anywhere, like a `grep` that finds nothing. From Linux 6.15 on, a killed writer below a leftover fails the job too.
- After Ctrl-C, `run` cleans up and then dies of SIGINT, so that a shell's loop stops too.

## From [gateway.md](../docs/gateway.md)

- The base URL is random at each start, which keeps web pages out. The gateway refuses a `Host` that is not loopback, and sends no CORS headers.
- Python and common players need neither. Where the file can change, ffmpeg and programs built on it, VLC, QuickTime and browsers' players are redirected to the URL with the hash. A player of an HLS or DASH playlist is redirected to a URL of its own. It sees the playlist grow, and stays in the version that it began of each file that the playlist names by a relative address.
- Two other ways to use rclone are refused. `:http:` drops in silence each file whose size it cannot get. `:webdav:` with no vendor compares only sizes, and so keeps an old frame in place of its retake.
- Only as much of WebDAV is served as rclone needs: there is no `OPTIONS`, and addresses are relative. rclone has no BLAKE3 for WebDAV, and pauses 10 ms after each request.
- ffmpeg takes a refused frame for the end of a sequence, and decodes an image that was cut short. The gateway guards against both. It knows ffmpeg by the `Lavf` user agent, so do not change that. The gateway applies [the mount's rule for sequences](../docs/mount.md#sequences). It may also answer a refused frame with a broken body, which makes ffmpeg fail. ffmpeg then reports a missing file or an I/O error, and the gateway's log has the real cause. ffmpeg gets an image only once all of it is fetched, if the image fits the cache. So even `ffprobe` pays for the whole image. A file of an unknown type counts as an image. If ffmpeg takes over a second to read it, and another image needs the memory, the rest may be fetched and paid for again.

## From [python.md](../docs/python.md)

- A target such as `/dev/fd/3` is overwritten, unless that descriptor is a standard stream, only writes, or appends.
- In `put`, a folder in a list keeps its tree, and each match of a pattern keeps its path below the pattern's last plain folder.
- `countdown.delivery` checks the capability and the path before the block starts, and warns of the frames that a retake leaves. At the block's end a plain file takes the folder's name until the program exits, so a late writer gets an error. A call refuses a keyword that it cannot honour.
- DuckDB's threads share the position of an archive's member, which is why its queries over one fail.

## From [library.md](../docs/library.md)

- For test tools: `Options::observer` is told of every reply from a peer, including late and unverifiable ones. `read_from` sends exactly one request to one peer, and `RawPeer` is a bare connection.
- `set_spare_units` lets a client repeat a slow read elsewhere, at the cost of a unit. A cache of one's own calls `poll` on `leaf_status` in a loop, and `confirm` before each use.

## Scale in release 0.6

### What ran

Each figure is one run. Those on about 500 machines are of release 0.6, but for one later change to read-ahead. Those on 214 are of earlier builds of 0.6. Machines differ from one fleet to the next, and an earlier fleet of 499 did much worse. The journal has all runs on [214 machines](failures-on-214-machines.md) and [499](the-full-size.md).

`scenarios/machines/cooperative.toml` at a quarter has 7,500 devices, 250,000 capabilities, and 500 jobs on 100 machines. They read 8 GB a second from 100 servers, which are also on-demand mirrors and start with empty caches.
A job reads 40 shots, and most shots have two or three full copies. A tenth of the servers run at half speed. Jobs are delegated and revoked throughout.

The machines are virtual, with 8 cores for each grantor and 2 for the rest. Their speeds differ by up to twice. Their network is a tunnel that runs on their own cores, with a round trip of 2 to 10 ms.
Up to three tenths of the servers were [starved](../testing/docs/lab.md#starved-machines).

Waits are in ms, for reads up to 64 KiB, from when each was due. *Late* reads took 200 ms or more, or were refused. *Plain* is a range server on the same machines that has every file, and counts and verifies nothing.

### The cooperative

| Size | Reads a second | p50 | p99 | Late | Plain: p50; p99; late | Late with starved readers: ours; plain |
|---|---|---|---|---|---|---|
| A quarter | 275,000 | 3.3 | 19 | 0 | 2.6; 15; 0 | 0; 0 |
| | 400,000 in the surge | 4.1 | 65 | 0.48% | 3.3; 24; 0 | 0.57; 0.001% |
| 59% | 650,000 | 3.0 | 15 | 0.002% | 2.5; 12; 0 | 0.02; 0.003% |
| | 950,000 in the surge | 3.9 | 36 | 0.25% | 2.9; 19; 0 | 0.36; 0.06% |

Only the last column includes readers on starved machines.

| Target | A quarter | 59% |
|---|---|---|
| Calm p50 and p99 within 1.2 times plain | **1.27, 1.29** | **1.21, 1.24** |
| The same in the surge | **1.23, 2.7** | **1.33, 1.84** |
| At most 0.1% late in the third second | 0.001% | **0.2%** |
| At most 2% of reads wait for units when calm | 0.3% | 0.4% |
| At most 1 logged refill for 100 calm reads | **1.1** | **1.1** |
| No entitled read of any reader is refused, or given up after 2 s | **1,489** of 22 M | **4,216** of 52 M |
| A revocation in 50 at p99 | 50 | **53** |
| A new job's first reads in 100 at p99 | **117** | **123** |

Misses are in bold. The scenario has three more targets, for the 18 s that include the surge: at most 0.05% late, cache hits within 1.2 times plain at p99, and no server that sends over twice the mean. The run at 59% **missed the first two**.

No read was served after a revocation in these two runs. The plots are of an earlier and better run of the quarter, with every reader.

![Reads and refills a second](scale/cooperative-rate.svg)
![The p99 of reads and refills](scale/cooperative-wait.svg)

### Failures and crowds

These are in `scenarios/machines/` too. The figures are the late reads of all readers.

| Scenario | What happens | On 214 machines | On 493 |
|---|---|---|---|
| `lost-peers` | One server is slowed, frozen or killed | At most 0.011% | |
| | 30% of the servers are frozen; killed | 0.05%; 0 | |
| `failures` | A storm of refills | 0.011% | 0.04% |
| | Thousands of revocations, with a third of the servers away | 0.07% | 0.16% |
| | The leader is killed in the surge | 0.32% | 0.56% |
| | Two seconds after all grantors paused | 0.87% | 2.5% |
| `premiere` | 5,000 holders start together on 40 new shots | 8% for 2 s, then 0.04% | |
| `small-reads` | The whole target with reads of 1 KiB: its first 10 s; 1.1 M a second; 1.6 M | 57; 1.5; 3.7% | 34; 0.09; 0.10% |

In `failures`, refills took 58 and 258 at p99, against a target of 200, and at most 16 reads of a leaf followed a revocation on 493 machines. The lab calls that run's timings void, as its load generator ran 13 late at p99. Its crashes were kills, and not losses of power.
In `crowded-group`, on an earlier build, 30,000 devices joined in 7 s while a million capabilities were made, with no failed command or election. A revocation then took 160 at p99. That run's timings are void too, for the same reason.

Two other failures ran on one machine of 32 cores, [once each](runs-on-idle-cores.md#the-three-failures). No check of safety failed, and no entitled read was refused.

| File in `scenarios/` | What happens | Late reads | Refills at p99 |
|---|---|---|---|
| `fan-out.toml` | 10,000 capabilities are revoked with 30% of the peers away, and then all grantors crash | 1.2% | **242** |
| `deep-tree.toml` | Six levels of counts run out on 200 peers, under crashes and cuts. The timings are void, as the load generator ran 295 late | 6.8% | 184 |
