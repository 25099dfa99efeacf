# The manual's caveats

Release 0.4's manual had sentences that excused a loss, a leak or a wrong result. Each was compared with the present manual, the code and the files of [the bugs](bugs/).
"Run" means on the real programs. The rest were only read. A caveat stays in the manual for as long as its cause does.

## Gone with the cause

| Caveat of 0.4 | Now |
|---|---|
| A writer that pauses for 3 s is published half written | [60 s](bugs/r10-paused-writer.md). The rest is below |
| A killed watch reports nothing | [`serve` reports it](bugs/killed-watch-reports-nothing.md) |
| A version is published that only its publisher can prove | `share` [exits 6](offering-a-manifest.md) unless a mirror takes the records. Changed files still wait for the publisher |
| Nothing is compared after a restore, and a new owner is judged by dates | [Bases](bases.md). Dates only add refusals. Run: a former owner that is off gives exit 6 |
| A former owner's following grants and a removed device's appointees stay | [They end](what-ends-with-a-role.md) |
| With no record, `get` takes a file for its own by its bytes | Only with [`--adopt`](whose-file-it-is.md) |
| `get --watch` checks only sizes and times | It [hashes what was touched](bugs/r42-watch-misses-edit.md) |
| One lying peer hides a file | [A second is asked](bugs/lying-peer-hides-a-file.md) |
| A delegation is refused while units rest | It waits for them |
| Two silent peers take a whole window | [It takes four](bugs/silent-peers-take-the-window.md) |
| Ranges join two versions with two programs, or past 65,536 paths | [Refused](bugs/aria2-joins-versions.md). Run: [at a pinned capability's gateway](bugs/pinned-gateway-joins-versions.md) too, for curl, wget and aria2 |
| Python's `get` leaves two versions, and `cat_ranges` returns refusals by default | [One version for a call](one-version-for-a-call.md), and it raises |
| A copy of a grantor's folder passes without its newest log | [Refused](bugs/o27-copy-without-newest-log.md), unless 0.4 wrote it |
| `Existing::Replace` deletes whole folders | [It keeps the user's](bugs/library-download-differs.md) |
| The gateway's secret URL shows in arguments, and goes to `http_proxy` | [Other users are refused](bugs/gateway-url-lets-others-in.md). Run |
| A restore gives a removed device the shares that it published | [Only those that are named in `--trust` keep theirs](bugs/restore-trusts-removed-publisher.md) |
| Members are not rate-limited | They [take turns](bugs/flooder-cannot-be-removed.md), so a flood holds up nobody's removal. Run |
| A lying relay hides its devices | They [stand by at each of theirs](bugs/silent-relay-hides-idle-peers.md) |

## Follows from the design

| Caveat | Why |
|---|---|
| More old disks than the limit, a false `--vouch` or `--destroyed`, a resumed snapshot | [Nothing tells them](limits-of-the-core.md) from the true case |
| Replies in kernels and relays, a cut-off reader's cache, names in `stat`, a dismissed mirror's copy | They were delivered. Only a time lease would end a cache that hears nothing |
| Mirrors read uncounted, grant to themselves, and can use up a count | They have the bytes, and only the peer sees its own reads |
| A mirror of one folder learns every name, size and hash | It keeps the whole manifest, to prove its paths and to pass it on |
| Units stay on a silent peer, credit is forfeited, a failover charges twice | That peer may have spent them. A timer would break promises 2 and 3 |
| Slow or distant grantors, and elections, miss the 200 ms | A logged refill cannot be quicker than a commit |
| A following capability names many roots, and a job without `--pin` sees several | The owner asks for that with `--follow`. Each open file has one |
| Earlier versions keep excluded files, and a former owner's pinned grants stay | A version never changes. Revoking ends them, and `owners --remove` names the grants |
| `.countdownignore` is shared (run) | A second owner's copy needs the same file. It can list itself |
| An edit breaks a pinned capability that has no mirror | The folder is served in place. The read is refused as `replaced` |
| Nothing is compared if no peer is left with the newest version | Nothing is left to undo |
| `share --wait` checks sizes and times | The bytes were hashed on arrival, and each read is checked. `mirror verify` hashes them again |
| A grant made during `revoke --share --path` may stay | It is as one that an owner made just afterwards |
| `delegate` takes a path that matches nothing (run) | To know would spend the holder's units. `--dry-run` checks |
| An owner that is allowed without `--bytes` can fill a disk | The peer's user chose no limit |
| Without a majority, peers keep strangers' connections and relays their last list | Only a majority can say who is a member. A full peer [closes strangers' first](bugs/strangers-fill-a-peer.md) |
| Without `--check` a mount's refusals are a note | Each call had its error. A job that was topped up [must not fail](hidden-refusals.md) |
| ffmpeg exits 0 without `-xerror`, and gets headers after a revocation | It ignores every failure. The headers are from a listing that was paid for, and lead it to report the refusal |
| A killed lender's capability stays live | Nothing expires |
| A reboot while one of three is down stops the group | The price of promise 1 |
| An empty grantor obeys a removed founder | It has no data that names the removal |
| A change that was refused as unavailable may take effect | Its answer can be lost after the commit. A repeat is safe |
| `KeptCopy::update` succeeds with an incomplete copy | Its result has the shortfall, and `get` fails with it |
| Old audit rows are dropped, and `top` misses refused readers | [Bounded memory, and peers that refuse by themselves](limits-of-the-core.md) |
| A forged snapshot's indexes are not all checked | Grantors and their backups are trusted |

## Still bugs

| Caveat | What is known |
|---|---|
| Half a file is published | [After a pause of 60 s](believing-a-lease.md) with no lease, or of a few seconds by an NFS 3 client. On overlayfs, also [from a mapping that `/proc` hides](bugs/overlay-publishes-mapped-file.md) |
| A crash loses a second of the read log | No read waits for the log's sync |
| Absence, partial listings and some folders' times are unproven | Stored roots allowed a holder no proof of absence. [A grantor now checks one](bugs/lying-peer-hides-a-file.md) |
| A mirror that says that it is fetching holds a read for a minute | [Not tried](refusals-and-stalls-left.md) |
| The 200 ms in crowds and with 30% of servers lost, and the brief's full load | Not measured since 0.4: see [Scale](../docs/scale.md) |

## Pages that disagreed

| On | What holds |
|---|---|
| What `--replace` and `Existing::Replace` delete | The code was mended, and they agree |
| Every call ends in 10 s | Of its last progress. A fetching mirror counts as progress for a minute, and a join's queue for two |
| A failed on-demand mirror costs only time | It keeps units, as any peer does |
| When a unit is spent | At the first byte. It is reported at the last |
| What ends a mirror's access | Six commands, not three |
| Nothing can be read after `revoke --wait` | Nothing is served. A cut-off reader has its cache |
| A revoked job gets 64 reads | For each capability, so 1,024 at the default `--leaves` |
| Every limit gives a refusal | A full grantor or peer closes another connection |
| Who owns a share after a restore | The owners that are trusted, or else the administrator |

## Promises that are narrower than in 0.4

| Promise | Now | Why |
|---|---|---|
| The publisher sends a file about once | Not while its on-demand mirror is silent or lacks units | In place of a fix |
| `--vouch` is safe on a current folder | No other copy of the home may run again | [No fix](bugs/vouched-move-undoes-revocation.md) |
| ffmpeg fails with `-xerror`, and Python hides no refusal | Not for HLS and DASH, `generic.rsync`, or a mapping over an archive | Those tools ignore every error |
| A request that fails costs nothing | A miss that was given up can cost a unit | [The cost of a fix](paying-for-misses.md) |
| A capability causes at most 16 unpaid fetches | Those that fail are not counted | They keep nothing |
| Beside a failed peer a leaf has 16 units | 14 | [The cost of a fix](bugs/silent-peers-take-the-window.md) |
| `--bytes` limits an owner's disk | Without the library's records | They were never counted |
| A dismissed mirror gets at most 64 reads for each source | And what a source's earlier runs may still hold | [The cost of a fix](bugs/restarted-source-stops-a-mirror.md) |
