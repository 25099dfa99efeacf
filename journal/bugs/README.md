# Bugs

There is one file for each bug that was found since release 0.4.
`scripts/index-bugs.py` writes this index from the area and state at the top of each file.
Those are model-labelled.

| State | Meaning |
|---|---|
| [Open](#open) | All or part of it remains, as a [known issue](../../docs/known-issues.md) |
| [Limit](#limits) | All or part of it remains, as a limit that the manual or changelog states |
| [Fixed](#fixed) | It no longer shows. Its file has the cost of the fix |

## Open

### Grants, roles and revocation

- [A busy share outruns the look-up of a path](busy-share-outruns-a-look-up.md)
- [`diff` confirms a tag that the holder may not see](diff-confirms-a-hidden-tag.md)
- [A full home fails a large edit grant](full-home-fails-a-large-edit-grant.md)
- [A removal that failed can undo another device's later addition](late-removal-undoes-anothers-addition.md)
- [A write capability of release 0.7 gains the right to delete](old-write-grant-gains-deletion.md)
- [Revocations by path end each other's look-ups](path-revocations-end-each-others-look-ups.md)
- [A renewal empties a holder's `log`](renewal-empties-a-holders-log.md)
- [A renewal of a grant strands the units that a paused peer gives back](renewal-strands-a-paused-peers-units.md)
- [`revoke --path` spares the target of a link that release 0.7 deleted](revoke-spares-an-old-links-target.md)
- [`revoke --path` of a folder spares what its links show](revoke-spares-what-a-folder-of-links-shows.md)
- [A later delegation takes the leaves of a team's members](second-delegation-denies-a-team.md)
- [`tree` and `audit` of an edit capability leave out its writers](tree-and-audit-hide-an-edit-capabilitys-writers.md)
- [A holder can make a mirror fetch without paying, for as long as it likes](unpaid-fetches-have-no-bound.md)

### Counts, windows and refills

- [A delegated pass ignores a team's size](delegated-passes-ignore-a-teams-size.md)
- [One crash uses up `--passes` under several windows](one-crash-uses-up-passes-with-windows.md)
- [One member's windows shut the others out](one-members-windows-shut-out-another.md)
- [Slow grantor disks hold steady reads](slow-grantor-disks-hold-steady-reads.md)

### Grantors

- [Each replaced grantor costs the leader 25 sockets](each-replaced-grantor-costs-25-sockets.md)
- [An election on a full network never ends](election-on-a-full-network-never-ends.md)
- [Idle peers lock readers out](idle-peers-lock-readers-out.md)
- [A rebooted learner hides its later entries](rebooted-learner-hides-its-later-entries.md)
- [`grantor require` leaves no row in the audit](require-leaves-no-audit-row.md)
- [A returning grantor needs the memory of two ledgers](returning-grantor-needs-two-ledgers-of-memory.md)

### Backups and restores

- [After a restore, what an absent owner withdrew or excluded can get out](absent-owner-loses-its-say.md)
- [After a restore, one `get --path` spoils a folder's record](get-after-a-restore-spoils-the-record.md)
- [The guide to a lost server drops confirmed frames](lost-server-guide-drops-confirmed-frames.md)
- [The guide to a lost server fails if the share has a second owner](lost-server-guide-fails-with-a-second-owner.md)
- [Shares that a restore by release 0.4 mixed up stay so](mixed-up-by-an-old-restore.md)
- [After a restore, an old copy brings back a deleted file](old-copy-brings-back-a-file-after-a-restore.md)
- [A rehearsal deletes the real group's staged files](rehearsal-deletes-real-deliveries.md)
- [A restore drops a tag, and a prune takes its version](restore-drops-a-tag-and-prune-takes-it.md)
- [After a restore, old drafts undo the work since the backup](restore-lets-old-drafts-undo-work.md)
- [A standing `--allow-revert` drops a lost owner's version](standing-allow-revert-drops-a-version.md)
- [After a restore, `tag` names the backup's version](tag-after-a-restore-names-the-backup.md)
- [Going back to release 0.7 publishes deleted files](way-back-publishes-deleted-files.md)

### Publishing and excludes

- [Catching up frees the copy of a deleted file](catching-up-frees-a-deleted-files-copy.md)
- [A conflict holds back the whole version, and stalls a watch](conflict-holds-back-all.md)
- [Sharing again does not mend a damaged record that has folders of two releases](mixed-version-is-not-mended.md)
- [A moved folder of release 0.6 cannot undo its own deletion](moved-folder-of-0-6-cannot-undo.md)
- [A file behind an excluded link that came and went is published](passing-link-protects-nothing.md)
- [A private `.countdownignore` stops a `revert`](private-ignore-file-stops-a-revert.md)
- [Rebuild cannot go back](rebuild-cannot-go-back.md)
- [A build that makes its directory again is refused](remade-directory-is-refused.md)
- [A shot's new name publishes what was excluded in it](renamed-shot-publishes-its-bids.md)
- [Rot is published as an edit if the stamp has changed too](rot-with-a-new-stamp-is-published.md)
- [A scratch folder's emptying can pass for deletions](scratch-folder-passes-for-a-trim.md)
- [A second owner cannot share beside a farm](second-owner-cannot-share-beside-a-farm.md)
- [`share` dismisses the only peer that has the other folders](share-dismisses-the-only-copy.md)
- [A template lets another client's folder into a share](template-lets-another-show-in.md)

### Watching, and finished files

- [An open with `O_NONBLOCK` can fail beside `share`](lease-refuses-hasty-writer.md)
- [A new empty file stops the receiver's watch](new-empty-file-stops-the-receivers-watch.md)
- [On overlayfs, a mapped file was published half written](overlay-publishes-mapped-file.md)
- [Half of a file is published if its writer cannot be seen](reopened-file-published-half.md)
- [`rm -rf` of a watched folder can fail](rm-fails-beside-watch.md)

### Full mirrors

- [A sound earlier publisher fails `/health`](earlier-publisher-fails-health-and-verify.md)
- [An export joins two folders that differ in case](export-joins-two-folders.md)
- [An export of an old version says nothing](export-of-an-old-version-says-nothing.md)
- [An export onto exFAT stops at the first link](export-stops-at-a-link.md)
- [`mirror export --earlier-takes` writes an older take than it has](export-writes-an-older-take.md)
- [An export writes a draft that was never published](export-writes-an-unpublished-draft.md)
- [A store that was full exports an old version](full-store-exports-an-old-version.md)
- [`leave` hides the loss of the newest version](leave-hides-the-newests-loss.md)
- [A removal dismisses the only copy of a whole folder that was deleted](leaver-takes-the-only-mirror.md)
- [A mirror that release 0.6 narrowed does not get its earlier versions back](narrowing-by-0-6-hides-earlier-versions.md)
- [After a restore or a lost server, a mirror's limit binds nobody](new-sponsor-escapes-a-mirrors-limit.md)
- [An older home disowns its store](older-home-disowns-its-store.md)
- [A partial mirror blocks the addition of a full one](partial-mirror-blocks-a-full-one.md)
- [Revocations by path stall a mirror](path-revocations-stall-a-mirror.md)
- [A mirror's last copy cannot be granted after a prune by release 0.6](prune-of-0-6-hides-the-last-copy.md)
- [A manifest is out of reach while every device that has it is off](r13-offer-lost-with-its-mirror.md)
- [A repeated export keeps a wrong mode](repeated-export-keeps-a-wrong-mode.md)
- [A store exports the version that was reverted](store-exports-a-reverted-version.md)
- [`tag` counts the shared folder while its publisher is off](tag-counts-the-shared-folder.md)
- [`tag` fills a mirror that only serves](tag-fills-a-mirror-that-only-serves.md)

### On-demand mirrors

- [Cold on-demand mirrors cannot carry a load that warm ones do](cold-mirrors-fill-their-processors.md)
- [A short read waits for a mirror's slow fetch](short-read-waits-for-slow-fetch.md)
- [The publisher sends a file twice beside a mirror that stalls](stalled-mirror-fetches-twice.md)

### Pruning and unsharing

- [The group forgets that a mirror holds a version which repeats an expired one](expiry-takes-a-repeated-version.md)
- [A prune cannot drop only some versions of an inherited store](inherited-versions-fail-a-prune.md)
- [A prompt `prune` refuses a pinned reader's unchanged files](prompt-prune-refuses-unchanged-files.md)
- [A prune on another device leaves a receiver serving replaced files](prune-elsewhere-leaves-files-served.md)
- [`unshare` does not count a true copy on sshfs](unshare-refuses-a-copy-on-sshfs.md)

### Serving peers

- [A slow disk holds up a peer's cached reads](cold-reads-hold-cached-ones.md)
- [A crash lost the last second of the read log](crash-loses-read-log.md)
- [One starved grantor slows the peers that pulse there](starved-grantor-slows-its-peers.md)

### The client, and its choice of a peer

- [Single jobs of a farm wait 300 to 800 ms while its mirrors are cold](cold-farm-holds-single-jobs.md)
- [A killed `purge-cache` leaves revoked blocks](killed-purger-leaves-revoked-blocks.md)
- [A lying peer can shorten a listing that takes the last unit](last-listing-is-not-checked.md)
- [Where reads still miss the 200 ms](late-reads.md)
- [Lost packets after a cut keep a read going for over 10 s](losses-after-a-cut-prolong-a-read.md)
- [A slow home keeps revoked blocks](slow-home-keeps-revoked-blocks.md)
- [An upgrade under a running mount leaves its blocks](upgrade-leaves-cached-blocks.md)
- [A used-up grant blocks a later, narrower one](used-up-grant-blocks-a-later-narrower-one.md)

### Downloads

- [A colleague's edit takes the last copy of a lost submission](colleagues-edit-takes-a-lost-submission.md)
- [`--passes 1` runs out if a job runs `get` once for each file](get-for-each-file-runs-out.md)
- [On FAT or FUSE, `get` takes a user's true copy for its own](get-takes-a-true-copy-on-fat.md)
- [A killed `get` keeps a wrong mode](killed-get-keeps-a-wrong-mode.md)

### The mount, and `run`

- [A bound file of a following mount goes stale](bound-file-goes-stale.md)
- [A cut of links outside a mount plays short after a refusal](cut-outside-a-mount-plays-short.md)
- [Ffprobe sees short shot](ffprobe-sees-short-shot.md)
- [A hung home lets a device go back a version](hung-home-lets-a-device-go-back.md)
- [After a hung home, `make` misses a change](hung-home-makes-make-miss-a-change.md)
- [A job of `run` loses its huge pages](job-loses-its-huge-pages.md)
- [A job that changes to another user cannot write its output](job-of-another-user-cannot-write.md)
- [The kept output of a failed private job cannot be put](kept-private-output-cannot-be-put.md)
- [The job of a killed `run --private` reads on](killed-private-job-reads-on.md)
- [`make` misses a change that another job saw first](make-misses-a-change-that-a-neighbour-saw.md)
- [After a power cut, `make` misses a change](power-cut-makes-make-miss-a-change.md)
- [A private job in a rootless container cannot rename a folder](private-job-cannot-rename-a-folder.md)
- [A private job loses its folder, and `run` exits with 0](private-job-loses-its-folder.md)
- [A private job needs a peer and a unit to create a file](private-job-needs-a-peer-to-write.md)
- [`run` aborts under a roomy limit on address space](run-aborts-under-a-roomy-limit.md)
- [A suspended mount holds its callers](suspended-mount-holds-its-callers.md)
- [`run` delivers half a file if the job hides its writer's failure](unseen-failure-delivers-half.md)
- [`MAP_POPULATE` of a refused file hangs if the mount may not signal the program](unsignalled-mapping-hangs.md)

### The gateway

- [A playlist with absolute addresses loses the ranges of a changed file](absolute-playlist-loses-ranges.md)
- [Ffmpeg skips refused segment](ffmpeg-skips-refused-segment.md)
- [Listings pass a gateway's bound on memory](listings-pass-the-gateways-memory.md)
- [WebDAV clients other than rclone get wrong answers](other-webdav-clients-get-wrong-answers.md)
- [rclone is refused a large file that has changed, unless it uses one stream](rclone-cannot-split-a-changed-file.md)
- [`rclone sync --checksum` keeps an old frame, and says nothing](rclone-checksum-keeps-a-retake.md)
- [rclone keeps renumbered frames](rclone-keeps-renumbered-frames.md)
- [Every second `rclone sync` deletes files with control codes in their names](rclone-sync-deletes-every-second-time.md)
- [A download that another device began can join two versions](resume-from-another-device-joins-versions.md)

### Python

- [DuckDB's threads mix their reads of a file in an archive](duckdb-mixes-reads-in-an-archive.md)
- [The call of fsspec's `generic` that imports `countdown` takes a refusal for absence](first-generic-call-hides-a-refusal.md)
- [A third party's layer skips bytes when a refused read is repeated](foreign-layer-skips-after-a-refusal.md)
- [Forked workers each pay for the same block](forked-workers-use-up-passes.md)
- [A Python lender's loan stays live if its home is lost](lost-lender-keeps-its-loan.md)
- [The next job's grant stops a Python job](next-jobs-grant-stops-a-python-job.md)
- [fsspec cannot write under an edit capability](python-cannot-write-under-an-edit.md)
- [Python finds a revoked shot absent behind a link](python-finds-a-revoked-shot-absent-behind-a-link.md)
- [A delivery does not see a program or a native pool that is between two files](unknown-worker-is-delivered-half.md)

### Writes

- [`submit` brings back old bytes once the group has dropped their trace](another-owners-trace-is-dropped.md)
- [Cleared renders stop every `submit`](cleared-renders-stop-every-submit.md)
- [`submit --dry-run` misses a conflict](dry-run-misses-a-conflict.md)
- [An edit of a file that is now excluded blocks `submit`](excluded-edit-blocks-submit.md)
- [A folder of one file undoes a colleague's fix](folder-of-one-file-undoes-a-fix.md)
- [A `get` beside a `submit` undoes its deletion](get-beside-submit-republishes-a-deletion.md)
- [A new server drops a submission that was published](heir-drops-a-published-submit.md)
- [A new receiver refuses a retake while the first is off](heir-of-a-stopped-receiver-refuses-retakes.md)
- [What a killed receiver has set aside passes for its owner's deletion](killed-catch-up-passes-for-a-deletion.md)
- [A killed `put` conflicts with itself](killed-put-conflicts-with-itself.md)
- [A killed `receive` sends files to the old folder](killed-receive-sends-files-to-the-old-folder.md)
- [An old copy undoes the artist's own submission](laptop-copy-undoes-own-submit.md)
- [A large delivery stops the other writers](large-delivery-stops-other-writers.md)
- [A message leaks if a submission has two receivers](message-leaks-over-two-receivers.md)
- [One version from a second owner slows every delivery](one-foreign-version-slows-every-delivery.md)
- [An artist's own work passes for another share's](own-work-passes-for-another-shares.md)
- [`put --replace` from a `cp -r` of a fetched folder overwrote a colleague's work](put-from-a-copied-folder-overwrites.md)
- [Refused submits leave their files on the server](refused-submits-fill-the-server.md)
- [A draft from a backup overwrites a colleague's work](restored-draft-overwrites-a-colleague.md)
- [A retake conflicts with its writer's own take](retake-conflicts-with-its-own-take.md)
- [A shorter retake keeps the old tail with no word](retake-keeps-a-silent-tail.md)
- [On exFAT through FUSE, a save in the instant before a delivery's rename is lost](save-at-a-plain-rename-is-lost.md)
- [A second device repeats a deletion that was reverted](second-device-undoes-a-revert.md)
- [`submit` publishes a copy of a deleted file](submit-brings-back-a-copied-file.md)
- [`submit` of a renamed shot publishes what was excluded in it](submit-of-a-renamed-shot-publishes-its-bids.md)
- [`submit` refuses a folder of a container's image](submit-refuses-a-folder-of-the-image.md)
- [`submit --wait` fails for a colleague's later edit](submit-wait-fails-for-a-colleagues-edit.md)
- [`submit` asks about a file that both the folder and the share have lost](submit-waits-for-a-share.md)
- [A backup that lacks a colleague's new file can pass for its deletion](undated-backup-passes-for-a-deletion.md)
- [An ignore file that no version holds stops `put`](unpublished-ignore-file-stops-put.md)

### Teams and links

- [A browser hides part of a folder from the upload page](browser-hides-part-of-a-folder.md)
- [The checksums name files that the browser has renamed](browser-renames-files-of-the-checksums.md)
- [A folder's checksums cover only one level](checksums-cover-one-level.md)
- [One pass of a link pays for two runs of wget](link-pass-pays-for-two-wgets.md)
- [Many paused viewers hold up a link's other listings](paused-viewers-hold-many-listings.md)
- [A readmitted device's running gateways and mounts stay revoked](readmitted-gateway-stays-revoked.md)
- [Small faults of the portal's pages](small-faults-of-the-portals-pages.md)
- [An upload is refused after it is sent](upload-is-refused-after-it-is-sent.md)
- [An upload lacks room that its page shows](upload-lacks-room-that-the-page-shows.md)
- [An upload is admitted on units that another is about to spend](upload-overlooks-one-in-hand-over.md)
- [The upload page points to files that are not yet in the folder](upload-page-points-to-files-not-yet-placed.md)
- [The upload page shows an old state](upload-page-shows-an-old-state.md)
- [`usage --by-team` loses a former member](usage-by-team-loses-a-former-member.md)
- [wget saves the link's own folder under another Unicode spelling](wget-respells-the-links-own-folder.md)

### The command line

- [`diff` and `log` of a wrong path say that nothing changed](diff-of-a-wrong-path-says-no-change.md)
- [`log` asks only three mirrors](log-asks-only-three-mirrors.md)
- [A used-up grant blocks `log` and `diff`](used-up-grant-blocks-log-and-diff.md)

## Limits

### Counts, windows and refills

- [Clones of one machine can prove each other dead](clones-prove-each-other-dead.md)
- [A mirror that reads a grantor's disk can forge claims](forged-claims.md)
- [Units that came back went to peers that had frozen while they waited](frozen-peers-get-returned-units.md)

### Grantors

- [Rot in the log's last frame passes for a torn write](rot-in-the-last-frame-passes-for-a-torn-write.md)

### Watching, and finished files

- [A stopped `share` held up an artist's save](stopped-share-holds-writer.md)

### The mount, and `run`

- [A mount refuses a shot after a top-up, if the worker also missed one](mount-refuses-shot-beside-missing-one.md)

## Fixed

### Grants, roles and revocation

- [Leaves that a removed owner added stay](added-leaves-outlast-removal.md)
- [`revoke --share --path` gave the wrong exit code, both ways](admin-revokes-mistyped-path.md)
- [A peer's own trail lacked what an administrator allowed on it](audit-hides-allow-from-peer.md)
- [Audit loses a large renewal](audit-loses-a-large-renewal.md)
- [`audit --device` left out a device's grant once another had renewed it](audit-loses-renewed-grant.md)
- [Audit of a typo is empty](audit-of-a-typo-is-empty.md)
- [The trail of a capability stops at its renewal](audit-stops-at-renewal.md)
- [An owner ends with whoever added it first](confirmed-owner-ends-with-leaver.md)
- [A shot that is cut stops `delegate --passes`](cut-shot-stops-delegation.md)
- [A delegation of frames reads inside a folder that is named like a frame](delegated-frames-read-a-folder.md)
- [Two delegations to many holders undid each other again and again](delegations-undo-each-other.md)
- [`revoke --path` of a deleted link spares a following grant of its last target](deleted-links-target-is-spared.md)
- [A revocation of a deleted shot fails for good beside a partial mirror](deleted-shot-fails-a-revocation.md)
- [The mirrors of a former administrator stopped copying](demotion-stops-mirrors.md)
- [An owner that a publisher had denied kept it a mirror later](denied-giver-outlasts-publishing.md)
- [`mirror deny` of one owner ended a mirror that a second had asked for](deny-ends-others-mirror.md)
- [`mirror deny` of an heir ended nothing](deny-misses-heir.md)
- [An interrupted `grant --dry-run` left a capability that outlived the ownership](dry-run-leaves-unlimited-grant.md)
- [A leaver's second machine stayed a mirror by its own word](ended-owner-stays-its-own-mirror.md)
- [`remove` dismissed the only copy, if the leaver had made that mirror an owner](ended-owner-takes-only-copy.md)
- [A failed loan is never revoked](failed-loan-is-never-revoked.md)
- [A failed renewal takes effect, and nobody learns the new id](failed-renewal-takes-effect.md)
- [A following grant of frames covers a folder that later takes a frame's name](following-frames-cover-a-later-folder.md)
- [A former owner keeps its access through its team](former-owner-keeps-access-through-its-team.md)
- [A former owner keeps its top-up of its own capability](former-owner-keeps-own-top-up.md)
- [A former owner of release 0.6 kept its team's access](former-owner-of-0-6-keeps-team-access.md)
- [A former owner's mirror got every later version](former-owners-mirror-follows.md)
- [A former publisher's mirror ended, stalled or stayed unnamed when others left](former-publisher-has-no-giver.md)
- [A grant of frames read inside a folder that was named like a frame](frame-grant-reads-a-folder.md)
- [`revoke --path` of frames behind a link works only on the publisher](frames-behind-a-link-stay-granted.md)
- [A full quota of capabilities stopped all of a publisher's mirrors](full-quota-stops-mirrors.md)
- [A full quota stops a revocation by a link](full-quota-stops-revocation-by-link.md)
- [A holder is refused the very range of frames that it was granted](granted-range-is-refused-to-its-holder.md)
- [Other owners could use up the quota of a publisher that had left their share](handed-over-share-fills-quota.md)
- [Transferred shares counted against a quota that nobody could raise](heir-cannot-raise-quota.md)
- [Taking back a top-up revoked a job that had used none of it](idle-top-up-revokes-job.md)
- [A killed `grant --edit` leaves some of its holders live](killed-edit-grant-leaves-a-part-live.md)
- [A killed `delegate` leaves a loan that nobody knows](killed-loan-stays-live.md)
- [A late `mirror add` undid `revoke --holder`](late-packet-undoes-revoke-holder.md)
- [A late `receive`, `limit`, `invite` or removal undid a later command](late-setting-undoes-a-later-one.md)
- [A later top-up can pay for a removed owner's reads that a peer lost](later-top-up-pays-debt.md)
- [`leave` keeps the leaver's second administrator, and names no role](leave-keeps-and-hides-roles.md)
- [A large `leave` stops the group](leave-stops-the-group.md)
- [The pinned grants of an owner that ended with a leaver stayed](leavers-owner-leaves-pinned-grants.md)
- [Delegations under a share that its publisher has left fill its quota](left-share-still-fills-a-quota.md)
- [`Client::grant` grants files that no peer holds](library-grants-lost-files.md)
- [A reader that has listed some frames calls a folder among them absent](listed-stray-folder-seems-absent.md)
- [A long sequence of links cannot be revoked](long-sequence-of-links-stays-open.md)
- [A manager's removal is judged by an incomplete list](managers-removal-is-misjudged.md)
- [A manager's wait ends while units are out](managers-wait-is-untrue.md)
- [A member that tried to change its team's grant was told to ask the holder](member-is-sent-to-the-holder.md)
- [A member's delegation sets nothing aside](members-delegation-takes-nothing.md)
- [A team's automatic name could look like another device's](members-name-looks-like-another.md)
- [A revocation by a link left the grants of its earlier target](moved-link-keeps-its-grants.md)
- [Mirrors of single folders did not add up to a grant](o21-folder-mirrors-do-not-add-up.md)
- [A removed device's owner and mirror kept reading](o35-appointees-stay.md)
- [Old leaf id revokes nothing](old-leaf-id-revokes-nothing.md)
- [A manager with `--outside` stays a member](outside-manager-stays-a-member.md)
- [`owners --remove` of a lost publisher dismissed every mirror](owners-remove-dismisses-last-copies.md)
- [Ending an ownership took time in the square of its mirrors](owners-remove-is-quadratic.md)
- [`owners --remove` left out a grant, a mirror and outstanding units](owners-remove-tells-too-little.md)
- [Parallel gateway reads cost extra](parallel-gateway-reads-cost-extra.md)
- [`--passes` gave up to twice the reads on another owner](passes-double-on-another-owner.md)
- [`grant --passes` measured one version and granted the next](passes-sized-for-earlier-version.md)
- [A publisher that has left a share can be charged for twice its quota](publisher-charged-twice-its-quota.md)
- [A former owner read new versions through a grant that it had made](r12-former-owner-follows.md)
- [A renewal carried a grant past a revocation by path](r40-renewal-escapes-revocation.md)
- [`grant` passed a link that `get` fails on](r42-grant-misses-outside-link.md)
- [`--reads` of a write capability gives writes](reads-of-a-write-capability-are-writes.md)
- [A loan that failed at its start stays live](refused-loan-stays-live.md)
- [Cancelling an invitation worked, and exited 3](remove-invitation-exits-3.md)
- [An owner two levels down outlasts a removal](remove-leaves-second-level.md)
- [The receipts of `remove` and `owners --remove` left things out](remove-leaves-things-unsaid.md)
- [`remove` missed a mirror that `owners --remove` had kept](remove-misses-once-kept-mirror.md)
- [`mirror remove` did not say that it took a version's last mirror](remove-of-last-holder-is-silent.md)
- [`remove` dismissed the only mirror of a granted version, and did not say so](remove-takes-granted-version.md)
- [The windows that a removed owner added stay](removed-owners-windows-stay.md)
- [A loan that was renewed outlived Python's block](renewed-loan-stays-live.md)
- [A repeated `owners --remove` ended a grant that was being renewed](repeat-ends-renewing-grant.md)
- [A repeated `mirror add` took a former publisher's mirror away with the leaver](repeat-takes-former-publishers-mirror.md)
- [A co-owner that had repeated `mirror add` took the mirror with it](repeated-mirror-add-ends-mirror.md)
- [`tree` and `audit` outgrew memory](reports-outgrow-memory.md)
- [An owner that resigns is told that its write grant stays](resigning-owner-is-told-a-write-grant-stays.md)
- [`revoke --path` of a link spares a grant whose version has no mirror for the moment](returning-mirror-serves-a-links-target.md)
- [After a revert, a listed version could not be granted by its number](reverted-version-not-granted.md)
- [`revoke --path` missed a link's earlier target in three cases](revocation-misses-a-links-earlier-target.md)
- [`revoke --path` exits 0, but skips a version whose peer is shut down](revocation-skips-a-stopped-peers-version.md)
- [Revoking by frames ended a grant of another folder](revoke-by-frames-ends-bystander.md)
- [Revoking by frames missed a grant of the same file](revoke-by-frames-misses-grant.md)
- [A revocation by the path of a link misses the grants of its target](revoke-by-link-misses-target.md)
- [`revoke --share --path` and `access` succeeded for a path that was never in the share](revoke-by-mistyped-path.md)
- [A revocation by a list missed a folder whose name ends in a space](revoke-by-padded-list.md)
- [An administrator shuts a path, and is told that it failed](revoke-by-path-reports-failure.md)
- [`revoke --share --path --wait` said 0 outstanding while the paths could be read](revoke-by-path-wait-too-early.md)
- [`revoke ID --wait` succeeded after a renewal, and the holder read on](revoke-misses-renewal.md)
- [Revoking the fastest capability in `top` did not stop a job with several windows](revoked-window-spares-its-job.md)
- [Revoking a window of a renewed job ends nothing](revoking-a-renewed-window-ends-nothing.md)
- [`revoke --path` of numbered folders also revokes what their links lead to](revoking-numbered-folders-ends-other-grants.md)
- [The Rust client gave writes where it was asked for reads](rust-client-mixes-kinds-of-count.md)
- [A second `remove --transfer-to` named a new heir and changed nothing](second-transfer-is-untrue.md)
- [An administrator that removed itself got exit 4 and half a receipt](self-removal-exits-4.md)
- [Served figures lag](served-figures-lag.md)
- [`shares` left out mirrors with large scopes](shares-omits-mirrors.md)
- [Shutting out leaves no audit row](shutting-out-leaves-no-audit-row.md)
- [A silent peer with old versions holds up `revoke --path`](silent-peer-delays-a-revocation.md)
- [`--path /` granted the whole share](slash-grants-the-whole-share.md)
- [`revoke --path` loses its way among links if only partial mirrors hold the share](split-mirrors-cut-a-chain-of-links.md)
- [A second owner's on-demand appointment lifted the first's limit](sponsor-overwritten.md)
- [Taking a member out dismisses it as a manager, in silence](taking-out-dismisses-a-manager-in-silence.md)
- [Team read does not wait for confirmation](team-read-does-not-wait-for-confirmation.md)
- [A team's wait misses a member that has just left](team-wait-misses-earlier-leaver.md)
- [A top-up from release 0.6 outlasts its owner](top-up-of-0-6-outlasts-its-owner.md)
- [A co-owner's top-up of another owner's grant outlasted its removal](top-up-outlasts-its-owner.md)
- [A mistyped `revoke --path` passed when it was repeated](typo-passes-second-time.md)
- [Unconfirmed loan is called live](unconfirmed-loan-is-called-live.md)
- [`revoke --path` skips a link that is named after a path that no peer holds](unheld-path-hides-a-later-link.md)
- [`revoke --path` of a link that no peer holds leaves its target's grant](unmirrored-link-keeps-its-target.md)
- [A top-up of release 0.6 whose row has left the trail outlasts its owner](unrecorded-top-up-outlasts-its-owner.md)
- [A top-up that was used is called taken back](used-top-up-is-called-taken-back.md)
- [Wait blames a healthy source](wait-blames-a-healthy-source.md)
- [A wait on a new id misses the window of the old one](wait-misses-the-window-before-a-renewal.md)
- [`remove --wait` misses top-ups that ended with the leaver](wait-misses-top-ups-of-others.md)
- [A grant of a whole share covered only the mirrors' paths](whole-grant-covers-only-mirrored-paths.md)
- [A mirror went on copying on the word of a device that had none](wrong-giver-keeps-mirror.md)

### Counts, windows and refills

- [Bulk delegation loses its recall](bulk-delegation-loses-its-recall.md)
- [Clean stop in an outage forfeits](clean-stop-in-an-outage-forfeits.md)
- [Crash exhausts a teams passes](crash-exhausts-a-teams-passes.md)
- [A reader starved while its checks were declined](declined-checks-starve-a-reader.md)
- [A delegation was refused for units that rested on a peer, however often it was repeated](delegate-repeat-never-works.md)
- [A dismissed mirror could serve its whole reserve](dismissed-mirror-serves-its-reserve.md)
- [Reads were refused as exhausted after a top-up](exhausted-after-top-up.md)
- [Full quota denies a granted team](full-quota-denies-a-granted-team.md)
- [Full quota stops renew](full-quota-stops-renew.md)
- [Later top up pays for a stopped reserve](later-top-up-pays-for-a-stopped-reserve.md)
- [Link pass misses folders](link-pass-misses-folders.md)
- [Link passes miss linked files](link-passes-miss-linked-files.md)
- [A peer whose checks were lost never checks again](lost-checks-end-all-checks.md)
- [`access --low` is wrong after a renewal or a lost top-up](low-counts-are-misreported.md)
- [Parked reads waited up to a second beside free units](o18-parked-read-waits.md)
- [A used-up ceiling was called unavailable](o20-exhausted-called-unavailable.md)
- [Passes run out after stat](passes-run-out-after-stat.md)
- [Passes run out for named files](passes-run-out-for-named-files.md)
- [Passes run out in a team](passes-run-out-in-a-team.md)
- [Passes run out through links](passes-run-out-through-links.md)
- [Passes run out under a pooled child](passes-run-out-under-a-pooled-child.md)
- [A pooled child was told of no peer](pool-names-no-peer.md)
- [Revoked childs reserve refuses delegation](revoked-childs-reserve-refuses-delegation.md)
- [Revoked childs units are called used up](revoked-childs-units-are-called-used-up.md)
- [A second outage was blamed on healthy peers](second-outage-blames-healthy-peers.md)
- [A peer's served total could fall](served-total-fell.md)
- [One pause of the leader set off a flood of reports that kept it silent](silence-sets-off-a-flood-of-reports.md)
- [Two silent peers took a leaf's whole window](silent-peers-take-the-window.md)
- [Slow commits were blamed on peers](slow-commits-blamed-on-peers.md)
- [A voter that is sent a snapshot can deny a stop that it acknowledged](snapshot-drops-acknowledged-stop.md)
- [A receiver that stops cleanly in an outage forfeits writes](stopped-receiver-forfeits-writes.md)
- [Top up with leaves recalls nothing](top-up-with-leaves-recalls-nothing.md)
- [A job whose count was used up took minutes to fail](used-up-count-hangs-job.md)
- [Write reserve exceeds its writes](write-reserve-exceeds-its-writes.md)

### Grantors

- [`grantor add` could fail to bring back a member that the majority needed](add-does-not-bring-member-back.md)
- [`grantor add` of a new grantor hangs while the sole voter waits](add-waits-beside-a-sole-voter.md)
- [Adding beside a hung leader stops reads](adding-beside-a-hung-leader-stops-reads.md)
- [A peer stays with a silent merger while its checks are answered](checks-hide-a-silent-merger.md)
- [Ending all of a share's appointments was one entry of the log](closing-shares-is-one-entry.md)
- [A grantor that was cut off handed out dead routes](cut-off-grantor-gives-dead-routes.md)
- [A grantor that was cut off handed out an old version](cut-off-grantor-gives-old-version.md)
- [Each cut slowed the answer to the next](cuts-slow-the-next-election.md)
- [A deposed leader's status can show it leading its successor's term](deposed-leader-shows-the-next-term.md)
- [A grantor that has yet to replay its log can be elected](emptied-grantor-leads-and-stalls.md)
- [`finish-upgrade` compares releases and not formats](finish-upgrade-ignores-formats.md)
- [One member's flood of revocations stopped all commands, and its own removal](flooder-cannot-be-removed.md)
- [A restarted follower can be elected while it catches up](follower-elected-while-catching-up.md)
- [A disk that was full for a moment stopped a recovery for good](full-disk-stops-recovery.md)
- [A call that lost its place at a full grantor was told "no majority"](full-grantor-names-no-limit.md)
- [With no majority, `grantor add` took 126 s to say so](grantor-add-waits.md)
- [Removing a grantor cut off a device that shared its home](grantor-remove-strands-device.md)
- [Strangers that finished their handshake took all of a grantor's files](greeted-strangers-stop-revoke.md)
- [A hung disk was invisible, and `grantor remove` then stopped the group](hung-disk.md)
- [Hung follower gives old routes](hung-follower-gives-old-routes.md)
- [Hung leader stops the group later](hung-leader-stops-the-group-later.md)
- [An interrupted `grantor init` could not always be run again](init-rerun.md)
- [A revocation follows a link's former target if one partial mirror is behind](lagging-mirror-misleads-a-revocation.md)
- [A large command was refused as overloaded while its slices committed](large-command-called-overloaded.md)
- [A large scope filled the answer for routes](large-scopes-fill-the-routes.md)
- [A leader that was committing declared itself stalled](leader-stalls-while-it-commits.md)
- [A member that missed a replacement makes no majority with the newcomer](majority-with-newcomer-stays-down.md)
- [`grantor remove` of a mistyped key exited with 0](mistyped-grantor-is-called-removed.md)
- [A grantor that moved while another was down left the group down](move-beside-reboot-stops-group.md)
- [A home that was left behind under release 0.5 undoes a revocation](move-under-0-5-undoes-revocation.md)
- [An old copy of a grantor's home waits for a leader that is its own twin](old-home-waits-for-a-leader-that-is-its-twin.md)
- [The machine that a home had left was elected, and stopped the group](old-machine-leads-and-stops-group.md)
- [One old disk of three undid an acknowledged revocation](old-machine-undoes-revocation.md)
- [A failed start of release 0.7 drops acknowledged revocations](old-program-drops-previews.md)
- [An old copy of a sole voter joined the group with entries of its own](old-sole-voter-joins-with-its-own-entries.md)
- [An old copy of a sole voter undoes a revocation in a group of three](old-sole-voter-undoes-a-revocation.md)
- [One delegation stopped the group](one-delegation-stops-the-group.md)
- [One grant for copying stopped the group](one-mirror-grant-stops-the-group.md)
- [A peer's start stopped the group](peer-start-stops-the-group.md)
- [A preview forgets a move, and an old home undoes a revocation](preview-forgets-a-move.md)
- [After a power cut, members waited for one that ran and knew none of them](rebooted-members-wait-for-running-one.md)
- [A recovering member did not store the start of a newcomer that it did not know](recovering-member-forgets-newcomers-start.md)
- [A recovering grantor waited 3 s for a leader that needed it](recovery-waits-for-a-lone-leader.md)
- [`grantor require` leaves a ledger that no grantor can load](require-makes-the-ledger-unreadable.md)
- [Most commands that end access waited behind a crowd](revoke-waits-behind-a-crowd.md)
- [The routes left out the one good copy](routes-leave-out-the-good-copy.md)
- [A grantor with no room for a snapshot adds a log file each second](short-disk-adds-a-log-file-each-second.md)
- [A follower that lost power amid a greeting stayed behind for 3 s](silent-greeting-delays-a-follower.md)
- [A very slow grantor is sent one snapshot after another](slow-member-gets-snapshot-after-snapshot.md)
- [One bad byte in the leader's snapshot kept an emptied member out](snapshot-rot.md)
- [A sole voter loses a promotion that it has sent, and a copy of it undoes a revocation](sole-voter-loses-a-promotion-that-it-sent.md)
- [`status` exited 0 while it showed every grantor as `recovering`](status-shows-recovering-and-succeeds.md)
- [`status` shows two leaders after a leader's disk hangs](status-shows-two-leaders.md)
- [A stored grant stopped every leader](stored-grant-stops-every-leader.md)
- [A member that did not read took memory, and could hold up revocations](unread-answers-stop-commands.md)
- [The upgrade from 0.6 stopped a sound grantor as outvoted](upgrade-outvotes-a-sound-grantor.md)
- [After a move with `--vouch`, the old machine can undo a revocation](vouched-move-undoes-revocation.md)

### Backups and restores

- [After a restore and a prune, `--allow-revert` deletes files that the folder never had](allow-revert-deletes-unseen-after-restore.md)
- [`grantor backup` hung on a grantor that froze after it was reached](backup-hangs-on-paused-grantor.md)
- [After a restore from a backup of release 0.6, a mirror keeps an unshared copy](backup-of-0-6-forgets-a-waiting-unshare.md)
- [A store's record of its home comes back if it is deleted before the mirror starts](deleted-home-record-comes-back.md)
- [The first `share` after a restore deletes files with no word](first-share-after-restore-names-no-deletion.md)
- [Going back to 0.5 lost a mirror's earlier versions](going-back-loses-earlier-versions.md)
- [Going back to an earlier release publishes excluded files](going-back-publishes-excluded-files.md)
- [In a group that release 0.6 restored, a stale folder undoes later work](group-restored-by-0-6-compares-bare-numbers.md)
- [After a restore, a job takes back a confirmed edit while the mirror has yet to start](job-passes-over-a-stopped-mirrors-work.md)
- [After a restore, a job takes back another owner's later edit](job-passes-over-an-owners-later-work.md)
- [What a rehearsal's killed `get` wrote was published in the real group](killed-get-of-a-rehearsal-is-published.md)
- [After a restore and another folder's `share`, a job's later frame is refused](later-frame-is-refused.md)
- [A share that is later than the backup forgets another owner's exclude](later-share-forgets-an-exclude.md)
- [After an upgrade and a restore, an owner's later work is called outdated](later-work-of-0-5-is-called-behind.md)
- [After a restore, a folder's old version numbers bring back a withdrawn file](lost-numbers-return-a-withdrawn-file.md)
- [After a restore, nothing named a later mirror that had later work](mirror-list-misses-later-work.md)
- [A copy without its newest log file brought a removed device back](o27-copy-without-newest-log.md)
- [After a restore, a job passed over another owner's still later work](path-passes-over-still-later-work.md)
- [After a restore, a job passes over later work that no serving peer has](path-passes-over-unmirrored-work.md)
- [After a restore, `prune --keep` counts versions that do not exist](prune-after-a-restore-keeps-too-few.md)
- [After a prune and a restore, the mirror's tree cannot be shared as advised](prune-after-backup-refuses-mirrors-tree.md)
- [`mirror list` forgets later work once its mirror publishes](publishers-later-work-is-not-listed.md)
- [After a restore, a second owner published an excluded file](r11-restore-second-owner.md)
- [A rehearsal in the home that a move left behind prunes the real store](rehearsal-in-a-former-home-prunes-the-store.md)
- [A rehearsal's `prune` deletes the real store of a home that was moved](rehearsal-prunes-a-moved-homes-store.md)
- [A rehearsal prunes a linked store from another machine, or right after an upgrade](rehearsal-prunes-a-store-with-no-known-home.md)
- [A rehearsal's `prune` deletes the replaced files that release 0.6 kept](rehearsal-prunes-files-of-0-6.md)
- [A rehearsal's `prune` deletes the files that real deliveries replaced](rehearsal-prunes-replaced-files.md)
- [A rehearsal's `prune` or `unshare` deletes the real mirror's files](rehearsal-prunes-the-real-store.md)
- [A folder that was last shared in a rehearsal is refused after a real restore](rehearsal-spoils-the-real-restore.md)
- [A rehearsed restore makes the real group refuse the folder's edits](rehearsal-stops-the-real-share.md)
- [What a rehearsal's `get --delete` removes is then deleted from the real share](rehearsals-get-deletes-real-work.md)
- [A store that a rehearsal made is in the real mirror's way](rehearsals-store-refuses-the-real-mirror.md)
- [A restore beside a working group took the administrator out of it](restore-beside-live-group.md)
- [After a restore by release 0.6 and an upgrade, the only owner's later folder is refused](restore-by-0-6-refuses-a-later-folder.md)
- [After a restore, an on-demand mirror gave a lost share's bytes to whoever took its number](restore-cache-exposes.md)
- [After a restore, `serve` published a version of which it had only a part](restore-confirms-version-it-lacks.md)
- [The first `--path` after a restore deletes a file that was put back](restore-deletes-a-file-that-was-put-back.md)
- [After a restore, `--skip-unshareable` deletes the file that it skips](restore-drops-a-skipped-file.md)
- [After a restore, a mirror with later work gave up a version that it had whole](restore-drops-retimed-version.md)
- [A restore dropped the reads that peers had not yet reported](restore-drops-unreported-reads.md)
- [After a restore, a mirror's last whole version cannot be granted](restore-forgets-a-mirrors-last-version.md)
- [After a restore, `unshare` succeeds and leaves a mirror's copy](restore-forgets-a-waiting-unshare.md)
- [After a restore, a mirror with later work lost its claim to the backup's newest version](restore-forgets-backups-newest.md)
- [A restore forgot that a watch had been killed](restore-forgets-killed-watch.md)
- [A restore forgot that an owner's excludes were unknown](restore-forgets-owners-excludes.md)
- [After a restore, `get --delete` deleted another share's files](restore-get-deletes.md)
- [After a restore, the backup's newest version was granted though it had been pruned](restore-grants-pruned-newest.md)
- [After a restore, a sole owner's `serve` can hide a later owner's work](restore-hides-later-owners-work.md)
- [After a restore, `share --path` said to try again for ever](restore-hides-path-refusal.md)
- [A restore kept rights that its dry run did not list](restore-keeps-unlisted-rights.md)
- [After a restore, a mirror dropped later work outside its restored paths](restore-loses-later-work.md)
- [After a restore, a mirror served a lost share to a device with its creator's name](restore-namesake-served.md)
- [After a restore, an old ignore file replaced the share's](restore-old-ignore-file-exposes.md)
- [After a restore, `serve` published a version that the backup knew to be replaced](restore-older-home.md)
- [After a restore, a mirror that was only behind was said to hold later work](restore-older-mirror-called-later.md)
- [After a restore, `share --path` put all other folders back as the backup had them](restore-path-reverts-rest.md)
- [After a restore, a pruned version was listed as held and was granted](restore-pruned-version.md)
- [After a restore, `prune --keep 16` deleted the versions between the backup and the newest](restore-prunes-middle-versions.md)
- [After a restore, `prune` deleted a co-owner's only copy of later work](restore-publisher-prunes-later-work.md)
- [After a restore, `serve` published a version that had been refused](restore-publishes-refused-version.md)
- [After a real restore, a dismissed mirror is refused its own linked store](restore-refuses-a-dismissed-mirrors-store.md)
- [After a restore, an owner was refused the deletion of its own file](restore-refuses-own-deletion.md)
- [After a restore, a touched file made its version seem lost](restore-refuses-touched-version.md)
- [After a restore, a relay stayed in the old group and looked well](restore-relay.md)
- [A restore revives an exclude that had ended under release 0.6](restore-revives-an-exclude-of-0-6.md)
- [A restore published a share that had been unshared before the backup](restore-revives-unshared.md)
- [After a restore, a change of owners kept the former owner's `serve` from starting](restore-serve-refused.md)
- [After a restore, a mirror could set aside work that had just been shared again](restore-stale-attempt-sets-aside.md)
- [After a restore, a scratch folder deletes its earlier task's frames](restore-step-deletes-earlier-tasks.md)
- [Removing the lost server after a restore dismissed the mirror with its later work](restore-step-dismisses-the-later-work.md)
- [A step of the restore publishes private files](restore-step-publishes-private-files.md)
- [A trusted mirror copied nothing after a restore](restore-stops-trusted-mirror.md)
- [A restore takes a grantor's folder that lacks its previews](restore-takes-a-folder-without-previews.md)
- [After a restore, a stale folder could undo another owner's fix](restore-takes-others-version-for-own.md)
- [A restore gave a removed device the shares that it published](restore-trusts-removed-publisher.md)
- [After a restore, a running watch never published again](restore-watch-left-behind.md)
- [After a restore, a mirror whose home was older than its store lost later work](restore-with-older-mirror-home.md)
- [After a restore, a mirror that first started without its store's disk lost later work](restore-without-store-disk.md)
- [After a restore, a link's `granted` row lacked its label](restored-link-lacks-its-label.md)
- [A publisher that a restore did not trust served again only once it shared again](restored-publisher-cannot-serve-again.md)
- [After a restore, a team's devices outlasted its removal](restored-team-outlasts-its-removal.md)
- [A second restore of one backup publishes a file that was withdrawn after it](second-restore-brings-back-a-withdrawn-file.md)
- [Restoring the right backup after one that was too old lost a share's earlier versions](second-restore-loses-versions.md)
- [After a restore, `share` advises deleting a mirror's only copy of later work](share-advises-deleting-later-work.md)
- [A home from a snapshot answers for excludes that it never saw](snapshot-answers-for-a-later-exclude.md)
- [`unshare` says that it freed a copy in a store of another group](unshare-counts-a-copy-that-stays.md)
- [After a restore, the removal of an untrusted owner does not name its mirror](untrusted-leavers-mirror-is-not-named.md)
- [An upgrade just after a restore lost the versions between the backup and the newest](upgrade-after-restore-prunes-middle.md)
- [After a restore, `grant --writes` succeeded before any `share`](writes-granted-before-the-first-share.md)

### Connections and relays

- [Busy laptop is lost behind relay](busy-laptop-is-lost-behind-relay.md)
- [A busy relay ended calls whose bytes flowed](busy-relay-ends-calls.md)
- [Dead relays hide a running peer](dead-relays-hide-a-running-peer.md)
- [A frozen relay hid the other one](frozen-relay-hides-the-other.md)
- [Idle peers stopped nearly all reads when the leader died](idle-peers-swamp-a-failover.md)
- [A join waited two minutes though a grantor said that there was no majority](join-waits-beside-frozen-grantors.md)
- [A join said "no majority" beside a majority](joins-give-up-in-the-queue.md)
- [Laptops took up to a minute to find a relay that had moved](moved-relay-found-late.md)
- [No majority was called overloaded](no-majority-called-overloaded.md)
- [A device could keep to the machine that a grantor's name had left](old-address-of-a-name-is-kept.md)
- [A read was told "overloaded" in an outage](overloaded-early-in-an-outage.md)
- [Own download hides the grantors](own-download-hides-the-grantors.md)
- [A peer kept away from a relay that had restarted](peer-shuns-a-restarted-relay.md)
- [Reads waited 4 s for a relay that was back](reads-wait-for-a-relay-that-is-back.md)
- [A relay lost its place in the list of devices once a team existed](relay-loses-its-place-after-a-team.md)
- [With one grantor paused, a revoked following gateway served for 4.5 s](revoked-follower-serves.md)
- [A relay that never rang hid its idle peers](silent-relay-hides-idle-peers.md)
- [Sockets that said nothing took all of a process's files](silent-sockets-take-the-files.md)
- [A device never dialled again the one grantor that it could reach](slow-grantor-never-dialled-again.md)
- [One dead name server of two hid a relay](slow-name-server-hides-relay.md)
- [One dead name server of two stopped a group that was founded with DNS names](slow-name-server.md)
- [A spare path's old handshake made a read wait](stale-spare-path-delays-a-read.md)
- [A following mount on a grantor with a hung disk never heard of its revocation](stalled-grantor-hides-revocation.md)

### Publishing and excludes

- [A refusal's advice exposes another client's folder](advice-exposes-another-clients-folder.md)
- [`--allow-exposure` does nothing after a `--path` run](allow-exposure-does-nothing.md)
- [Backup without record deletes work](backup-without-record-deletes-work.md)
- [Catching up publishes a copy that was held back](catching-up-publishes-a-held-copy.md)
- [After a `chmod`, a job's deletion is not published](chmod-keeps-a-withdrawn-file.md)
- [A copy of the main folder dropped a job's shot](copied-main-folder-drops-job.md)
- [A withdrawn or withheld file that is copied to a new name is published](copy-of-a-withdrawn-file-is-published.md)
- [After Ctrl-C, a device was refused for undoing its own change](ctrl-c-false-revert.md)
- [A name from a Mac is taken for absent by the publisher and the receiver](decomposed-name-is-taken-for-absent.md)
- [A job's deleted copies stay in the share, with exit 0](deleted-copies-stay-with-exit-0.md)
- [A deleted duplicate makes a job's folder pass for emptied](deleted-duplicate-passes-for-an-emptying.md)
- [On FUSE, a deleted file was published under a hidden name](deleted-file-is-published-as-hidden.md)
- [A job's deleted file stays readable if its name has a digit](deleted-file-with-a-digit-stays.md)
- [A new owner's `--path` brought back a deleted shot](deleted-shot-comes-back.md)
- [A deletion was lost between two records of one folder](deletion-lost-between-two-records.md)
- [A disk that was unmounted during a `share` lost files from the version](disk-leaves-during-share.md)
- [A disk that only `get` or `receive` had seen was not missed](disks-that-only-get-or-receive-saw.md)
- [One folder's disks were forgotten by, or held against, another folder](disks-were-listed-by-share.md)
- [An old draft undoes a fix that release 0.6 fetched, once 0.7 has shared the folder](draft-undoes-a-fix-after-two-upgrades.md)
- [An old draft undoes a fix that release 0.6 fetched](draft-undoes-a-fix-that-0-6-fetched.md)
- [An edit that keeps a file's date is taken for an old draft](edit-that-keeps-its-date-is-refused.md)
- [A count of files deletes frames, or keeps some that nobody holds](emptied-by-a-guess.md)
- [A task that rendered nothing deletes the last task's frames](emptied-job-deletes-frames.md)
- [An emptied scratch folder deleted the last task's frames](emptied-scratch-deletes-frames.md)
- [An emptied scratch folder withdraws an excluded frame](emptied-scratch-withdraws-lapsed-frames.md)
- [Emptied whole folder deletes frames](emptied-whole-folder-deletes-frames.md)
- [One empty file vouches for many lost ones](empty-marks-vouch-for-lost-frames.md)
- [In a share that was once unshared, `--unexclude` brings back a withdrawn file](ended-exclude-returns-a-withdrawn-file.md)
- [A task's empty marker is taken for the rename of a deleted one](equal-marker-refuses-next-task.md)
- [Sharing an exact copy let a stale folder through](exact-copy-then-revert.md)
- [An old exception undid a new line of the ignore file](exception-beats-later-line.md)
- [`--exclude` was dropped in silence if an exception had undone it](exclude-again-ignored.md)
- [`--exclude ./bids/` left nothing out, in silence](exclude-that-cannot-match.md)
- [`--exclude /latest/bids` left nothing out, as `latest` was a link](exclude-through-link-exposes.md)
- [A fetch of an earlier version undoes the folder's work unasked](fetch-of-an-earlier-version-undoes-work.md)
- [A file that is fetched back from an earlier version is not published](fetched-back-file-is-not-published.md)
- [A fetched copy's old deletion undoes a file's return](fetched-copy-deletes-again.md)
- [A file that was taken back returned from a folder that had fetched it](fetched-file-comes-back.md)
- [Clearing fetched frames deletes them from the share](fetched-frames-go-with-the-task.md)
- [Files leave a share with no note](files-leave-unnamed.md)
- [A share's first ignore file is taken for outdated](first-ignore-file-withdraws-nothing.md)
- [After a backup is put back, a `share --path` lets the next `share` delete later work](first-path-hides-a-lost-record.md)
- [A share that began with `--path` refused its sole owner's copied folder](first-path-refuses-copy.md)
- [First scratch deletes confirmed frames](first-scratch-deletes-confirmed-frames.md)
- [Folder that is behind cannot fetch](folder-that-is-behind-cannot-fetch.md)
- [One equal frame deletes the last task's frames](held-frame-deletes-the-last-task.md)
- [A slate in the next task deletes the last task's frames](held-frames-pass-for-renames.md)
- [After a holder's `get`, a folder may not undo its own edit](holders-get-refuses-own-undo.md)
- [A holder's `get` of an earlier version brought deleted files back into the share](holders-get-republishes-deleted-files.md)
- [A device's key was shared if its library was a link](home-with-linked-library.md)
- [What a job had added under release 0.4 was dropped after the upgrade](job-before-upgrade-dropped.md)
- [A copy of the main folder undoes that folder's later fix](job-copy-undoes-later-fix.md)
- [On a disk without times of birth, a job's copy passes for a rename](jobs-copy-passes-for-a-rename.md)
- [A job cannot replace its own subfolder with a link or a file](jobs-folder-cannot-become-a-file.md)
- [A job's `.countdownignore` that loses a line exposes files unasked](jobs-ignore-file-exposes-unasked.md)
- [A job's ignore file stops the main folder](jobs-ignore-file-stops-main-folder.md)
- [A job's watch deletes a frame that is equal to another](jobs-watch-deletes-an-equal-frame.md)
- [`share` keeps a lost file that nobody has, and `get` then fails](kept-file-that-no-mirror-has.md)
- [A kept `sky_4k.exr` deletes the last task's frames](kept-texture-deletes-the-last-task.md)
- [After a restore, a late owner brings back an exclude that has ended](late-owner-brings-back-an-ended-exclude.md)
- [A later task's black frame is refused as withdrawn](later-black-frame-is-refused.md)
- [A watch published a folder whose line came first](line-added-during-scan.md)
- [A job's link deletes the last task's frames if they had empty marks](link-deletes-marked-frames.md)
- [Lost node blocks its retry](lost-node-blocks-its-retry.md)
- [The folders of 16 jobs cost the main folder its base](main-folder-forgotten.md)
- [A change through a mapping was never published from tmpfs](mapped-edit-on-tmpfs.md)
- [A missing disk above the shared folder deletes its files](missing-disk-above-deletes-files.md)
- [Moved folder cannot undelete](moved-folder-cannot-undelete.md)
- [A folder on a new disk served only the path that it had shared](moved-folder-serves-a-part.md)
- [Any new ignore line lets a stray link withdraw published files](new-line-lets-link-withdraw-work.md)
- [Another owner's `touch` makes a `chmod` a conflict](new-time-refuses-a-chmod.md)
- [A job cannot replace the folder that has most of its files with a link](next-task-cannot-link-its-folder.md)
- [Frames in numbered folders are deleted by the next task](numbered-folders-go-with-the-task.md)
- [One flipped bit in the library ended an older version's folder for good](o29-damaged-chunk-hurts-old-version.md)
- [An old copy under the shared folder's name undid another owner's fix](old-copy-takes-the-name.md)
- [Old files undo a delivery, from the receiver's folder or from a requeued job](old-files-undo-a-delivery.md)
- [Old files undo a fix](old-files-undo-a-fix.md)
- [A folder that missed a restore replaces the next backup's version](old-folder-after-two-restores.md)
- [Another folder at the same path replaces confirmed files](other-folder-at-same-path-replaces-work.md)
- [Owners that published at once refused each other](owners-refuse-each-other.md)
- [`share` published the partial files of an interrupted `get`](partial-download-published.md)
- [`share --path` dropped whole folders of other owners](path-drops-siblings.md)
- [A folder deleted from the share a path that it never had](path-from-wrong-folder-deletes.md)
- [`share --path` was refused just after another owner had published](path-just-after-another-owner.md)
- [An owner that had published one shot counted for the whole share](path-publisher-counts-as-whole.md)
- [`share --path` through a link deleted that path](path-through-link-deletes.md)
- [`cp -r` of an old backup undoes a fix](plain-copy-of-backup-undoes-a-fix.md)
- [After a power cut, an empty file replaces a confirmed frame](power-cut-publishes-empty-frame.md)
- [`prune` deletes the last good copy of a file that has rotted at the publisher](prune-counts-on-a-rotten-file.md)
- [After an upgrade, a second owner published an excluded file](r11-upgrade-second-owner.md)
- [A second owner's stale copy undid a fix](r14-stale-copy-reverts.md)
- [The advice after a rebuild deletes other folders' frames](rebuild-advice-deletes-others-frames.md)
- [A sole owner's rebuilt or moved folder is refused](rebuilt-folder-is-refused.md)
- [A link in a folder's record had its target emptied](record-follows-links.md)
- [A folder that was replaced by its own copy is refused a deletion](remade-folder-refused-deletion.md)
- [`share --path` from a renamed project left the rest unreadable](renamed-project-left-unreadable.md)
- [Renamed then smaller is refused](renamed-then-smaller-is-refused.md)
- [Renamed withdrawn file still returns](renamed-withdrawn-file-still-returns.md)
- [A withheld file is published once its folder is renamed](renamed-withheld-file.md)
- [A rebuild's second `share` exits with 0 and keeps removed files](repeated-rebuild-keeps-old-files.md)
- [The first `share` after a restore brings back withdrawn files](restore-brings-back-withdrawn.md)
- [A restore forgets the excludes of a lost home or a new owner](restore-exposes-excluded-files.md)
- [A restore revives an exclude that had ended](restore-revives-ended-exclude.md)
- [A folder that was put back undid another owner's work](restored-folder-undoes-other-owner.md)
- [A dismissed publisher shared its folder again, and nobody served it](returning-publisher-serves-nothing.md)
- [A stale folder undid a `chmod +x` and a new empty folder](revert-of-mode.md)
- [An owner that was put back to a snapshot undid all since](rolled-back-owner-reverts.md)
- [Rot is published as an edit](rot-published-as-edit.md)
- [A sandbox's bind mount counted as a disk](sandbox-counts-as-a-disk.md)
- [A real disk that a sandbox bound onto itself was not remembered](sandbox-hides-a-real-disk.md)
- [A task's second `share --path` deletes the last task's frames](second-path-forgets-the-emptying.md)
- [A second task of a shot deleted the first one's frames](second-task-deletes-the-first.md)
- [After a second `unshare`, a stale folder undoes another owner's fix](second-unshare-undoes-a-fix.md)
- [A plain `share` replaces everything after the last publisher is lost](share-after-lost-publisher.md)
- [`share` missed another machine's save](share-misses-another-machines-save.md)
- [A job could not trim its own shot](shorter-retake-refused.md)
- [Two owners deleted 14 of 20 files with no refusal](shrink-across-owners.md)
- [`--skip-unshareable` deletes a published file, and an unreadable one stops a watch](skipped-file-is-deleted.md)
- [`--skip-unshareable` published 1 of 10 files](skipped-files-pass-shrink.md)
- [Slow emptying deletes frames](slow-emptying-deletes-frames.md)
- [An owner published another owner's modes and times](stale-attributes.md)
- [A sole owner's stale copy dropped later work](stale-copy-drops-later-work.md)
- [The first folder that was shared after an upgrade could undo another owner's fix](stale-folder-first-after-upgrade.md)
- [Stale folder undoes new time](stale-folder-undoes-new-time.md)
- [An old copy that `share` had never seen undid another owner's fix](stale-folder-undoes-work.md)
- [A stale or absent ignore file changes the share's excludes](stale-ignore-file.md)
- [A job's old ignore file hides the owner's new work](stale-job-ignore-file-hides-new-work.md)
- [Stale job ignore file still deletes](stale-job-ignore-file-still-deletes.md)
- [`share` missed files that had swapped names on an exFAT disk](swapped-names-on-exfat.md)
- [Git and rsync took a sole owner's record](tools-take-the-record.md)
- [Two Unix users destroyed a folder's record, or locked each other out of it](two-users-destroyed-the-record.md)
- [Unchanged folders make versions](unchanged-folders-make-versions.md)
- [An old copy without its dates undoes a job's work](undated-copy-undoes-job.md)
- [Excluding a stale file for a while let it in](unexclude-reverts.md)
- [Under a locked top folder, the deletion of another user's file is not published](unshared-record-loses-a-deletion.md)
- [A withdrawn file of which the group has no trace returns](untraced-file-returns.md)
- [The first `share` after an upgrade from 0.3 published what 0.3 left out](upgrade-exposes.md)
- [The upgrade traces only the withdrawals of the last versions](upgrade-misses-old-withdrawals.md)
- [After the upgrade, a folder published again what another owner had taken back](upgrade-publishes-withdrawn-file.md)
- [After an upgrade, a job's folder could not redo its frame](upgrade-refuses-second-job.md)
- [A step of the upgrade published private files](upgrade-step-publishes-private-files.md)
- [A folder that release 0.6 shared again after an `unshare` brings back a withdrawn file](upgraded-folder-returns-a-withdrawn-file.md)
- [A watch splits a rename, and keeps a job's old name](watch-splits-a-rename.md)
- [A withdrawn file returns after an `unshare` or an exclude](withdrawn-file-returns-after-unshare.md)
- [A withdrawn file returns with another mode or name, or from its owner's copy](withdrawn-file-returns-in-disguise.md)
- [A withheld change stops every other owner](withheld-change-stops-other-owners.md)
- [A job's folder that was used again could not redo another job's shot](worker-cannot-retake-a-shot.md)
- [A large new folder is added to a share by a slip of `--name`](wrong-name-adds-a-new-folder.md)

### Watching, and finished files

- [A file that was saved every 10 s was never published](busy-file-is-never-published.md)
- [A second save within a second was never published](coarse-times-miss-change.md)
- [The root of a container published half of a user's file](container-publishes-half.md)
- [A growing file was published if its date was not this clock's](dated-file-published-half.md)
- [`share . --watch` missed a swap of its folder](dot-watch-misses-swap.md)
- [A growing file was published from a FUSE disk](fuse-publishes-half.md)
- [A watch of the main folder ended when a job added a shot](job-ends-main-watch.md)
- [A watch that was killed or cut off reported nothing](killed-watch-reports-nothing.md)
- [A watch missed a new line in a linked `.countdownignore`](linked-ignore-not-watched.md)
- [A watch with no lease published half a file that was still open](miscounted-open-publishes-half.md)
- [A watch of the old folder undid the work in the new one](old-watch-undoes-work.md)
- [An open file leaves the share when its folder is renamed under a watch](open-file-leaves-with-its-folder.md)
- [A watch of one path published an unmounted disk as a deletion](path-with-disk-away.md)
- [Half of another user's file was published after a pause of 4 s](r10-paused-writer.md)
- [One busy file kept every version from a mirror](r23-busy-file-stops-versions.md)
- [A file that was still open was published after a minute](rest-outweighs-open-writer.md)
- [A restarted watch publishes the loss that it had held back](restarted-watch-empties-the-share.md)
- [A `touch` got half of another user's file published](second-close-publishes-half.md)
- [A file's other name was published 10 s late](second-name-published-late.md)
- [A file server's slow clock cut the rest to 3 s](slow-clock-publishes-half.md)
- [A watch never published another user's file that was shortened by name](truncated-file-never-published.md)
- [A watch that waits forgets what a link had led to](waiting-watch-forgets-link.md)
- [A watch of a rebuilt folder conflicted with its own version](watch-conflicts-with-itself.md)
- [After a logout, a watch ended at its next version](watch-dies-after-logout.md)
- [A watch published a file that was being written as deleted](watch-drops-open-file.md)
- [A watch ended when its folder was swapped for an edited copy](watch-ends-at-swap.md)
- [A watch exited on a passing fault, and nothing showed it](watch-exits-on-fault.md)
- [A watch kept a file in the share that another machine had deleted](watch-keeps-deleted-file-on-nfs.md)
- [A watch leaves its folder with no record, and a later deletion is not published](watch-leaves-its-folder-no-record.md)
- [A watch never published a frame that another machine wrote into a new folder](watch-misses-frame-in-new-folder.md)
- [A watch missed the loss of a disk that was filled after it began](watch-misses-lost-disk.md)
- [A watch overwrote another owner's change if a save took a second](watch-overwrites-other-owner.md)
- [A watch publishes a link whose target it has already deleted](watch-publishes-a-dead-link.md)
- [A watch that started during an outage exited 6](watch-started-offline.md)

### Full mirrors

- [An edit in an adopted folder destroyed another file](adopted-edit-loses-another-file.md)
- [An edit of one adopted file withdrew the files equal to it](adopted-edit-withdraws-equal-files.md)
- [An adopted folder behind a link was copied into the home](adopted-folder-behind-link.md)
- [A mirror that completed one version refused the next](busy-mirror-fails-a-share.md)
- [A busy mirror never copied a granted version, and none claimed one that it had copied late](busy-mirror-skips-granted-version.md)
- [Frames that a small home has confirmed cannot be granted once their job has left](confirmed-frames-cannot-be-granted.md)
- [`cp -a` of a mirror's tree makes equal files one](copy-of-a-mirrors-tree-joins-files.md)
- [Mirrors that all lacked a file kept each other waiting](copying-mirrors-ask-each-other.md)
- [A `prune` that could not finish stopped a mirror from copying](damaged-old-record-stops-mirror.md)
- [A start without its disk cost a mirror a version](disk-away-forgets-version.md)
- [Dismissed cache keeps its files](dismissed-cache-keeps-its-files.md)
- [A dismissed mirror that became the publisher counted only after a restart](dismissed-mirror-that-publishes.md)
- [An emptied note of damage hid the damage](empty-note-hides-damage.md)
- [An export takes a mirror's new version for a sign of a backup](export-takes-a-new-version-for-a-backup.md)
- [Exports into one folder at once give files the wrong bytes](exports-at-once-swap-files.md)
- [Farm guide starts mirrors on loopback](farm-guide-starts-mirrors-on-loopback.md)
- [A follower waited behind a mirror's stuck copy](follower-waits-behind-a-stuck-copy.md)
- [A former mirror still counted when its store was gone](former-mirror-without-store-counts.md)
- [A laptop that had published once failed every wait](former-publisher-fails-every-wait.md)
- [A former publisher never stored its own version](former-publisher-never-stores-its-version.md)
- [A full disk made a version that a mirror held ungrantable](full-disk-forgets-version.md)
- [A full disk left a mixed tree with no mark](full-disk-mixes-tree-unmarked.md)
- [A full disk left a mirror's tree as a mix of two versions](full-disk-mixes-tree.md)
- [A mirror on a FUSE disk took deleted files for its copy](fuse-store-reuses-deleted-files.md)
- [`get --replace` overwrites a mirror's only copy of a tagged file](get-overwrites-an-adopted-copy.md)
- [Going back to release 0.4 deleted a mirror's kept files](going-back-loses-files.md)
- [A mirror whose disk hangs fails every `get`](hung-mirror-fails-every-get.md)
- [A mirror's hung store is not reported, and stops its other copies](hung-store-is-healthy.md)
- [The last whole version never counted again](last-whole-version-never-counts-again.md)
- [`mirror allow --bytes` blocked a copy that fitted](limit-blocks-resume.md)
- [`mirror allow --bytes` did not count the library's records](limit-omits-records.md)
- [Limit refuses sparse file](limit-refuses-sparse-file.md)
- [One long path left a tree stale, and then stopped the mirror](long-path-stops-mirror.md)
- [One lost file keeps a mirror's tree at an earlier version](lost-frame-stops-the-tree.md)
- [`mirror add` succeeds on a peer that has adopted the shared folder itself](mirror-add-counts-an-adopted-original.md)
- [`mirror add` succeeds before the mirror has the tagged versions](mirror-add-skips-tagged-versions.md)
- [A mirror that started once without its disk never found its files again](mirror-forgets-its-files.md)
- [A mirror gave up on a version just as its only source started](mirror-gives-up-as-its-source-starts.md)
- [A mirror gave up on a version whose source had been stopped cleanly](mirror-gives-up-when-source-was-stopped.md)
- [`mirror list` gave no reason for a damaged granted version](mirror-list-hides-a-lost-granted-file.md)
- [`mirror remove` does not say that the newest version loses a file](mirror-remove-hides-the-newests-loss.md)
- [A mirror that had published once swapped its copy for that working folder](mirror-that-published.md)
- [A missed version was not tried again](missed-version-not-retried.md)
- [A mirror's home could not be moved, and `prune` then emptied it](moved-home-loses-copy.md)
- [A tree that was moved away was not made again](moved-tree-not-made-again.md)
- [A delivered file is refused for a moment when another owner publishes](named-file-is-away-for-a-moment.md)
- [After a restart, a new version waited for the checks of all other shares](new-version-waits-for-checks.md)
- [A running mirror was said not to be serving](o13-running-mirror-not-serving.md)
- [A mirror's file that was only away was called replaced](o22-away-called-replaced.md)
- [Rot in an earlier version was never found, and that version was still granted](o7-lost-old-version-granted.md)
- [With mirrors of separate folders, unchanged files went off with the publisher](offer-to-partial-mirror.md)
- [A home from a backup exports a version that was since undone](old-home-exports-an-undone-version.md)
- [A mirror refused its own old tree behind a link](old-tree-behind-link-refused.md)
- [The last publisher could not serve its files in the next version](outgoing-publisher-gets-no-offer.md)
- [An overtaken `--wait` fails if no mirror took its version's offer](overtaken-wait-needs-the-offer.md)
- [A version still counted after its adopted file was overwritten](overwritten-adopted-version-counts.md)
- [A publisher's own mirror passes for one that has the new manifest](own-mirror-takes-the-offer.md)
- [Partial mirror cannot be added again](partial-mirror-cannot-be-added-again.md)
- [A command that was suspended blames a mirror or the grantors](pause-fails-a-wait.md)
- [A prune failed another command's wait](prune-fails-anothers-wait.md)
- [A mirror that had become the publisher counted for versions that nothing checked](publisher-counts-unverified-versions.md)
- [`mirror list` stopped naming later work once its device published](publisher-hides-its-later-work.md)
- [Publishing one file lifted a mirror's limit](publishing-lifts-a-mirrors-limit.md)
- [A version was published that no mirror could serve](r13-version-nobody-can-prove.md)
- [A raised limit was not used for a copy that two owners had asked for](raised-limit-is-not-used.md)
- [A read while the disk was away stopped a version until a restart](read-while-disk-away-sticks.md)
- [A mirror that was added again had lost its earlier versions](reappointed-mirror-forgets-versions.md)
- [A refused `mirror add` appointed a peer in silence](refused-mirror-add-appoints.md)
- [A refused `share` made a kept version unreadable](refused-share-loses-kept-version.md)
- [A `mirror add` that was refused for a typo still appointed the peer](refused-typo-empties-the-last-copy.md)
- [Removal dismisses the only copy](removal-dismisses-the-only-copy.md)
- [Removal misses unheld version](removal-misses-unheld-version.md)
- [A removal dismissed the only mirror, as a scratch folder counted as a copy](removal-trusts-a-deleted-scratch.md)
- [A repair counted for paths that the mirror never had](repair-claims-wider-paths.md)
- [Repeated mirror add stops publishing](repeated-mirror-add-stops-publishing.md)
- [Replacement cannot share beside partial mirrors](replacement-cannot-share-beside-partial-mirrors.md)
- [After a restore, `mirror deny --everyone` denied no trusted member](restore-disarms-deny-everyone.md)
- [After a restore, a peer accepted an owner that it had denied](restore-undoes-a-denial.md)
- [A mirror whose disk is back does not yet count for its earlier versions](returned-disk-counts-no-earlier-version.md)
- [Rot that was found during a copy was never repaired](rot-during-a-copy-is-forgotten.md)
- [A rotten copy was confirmed as a new file](rotten-copy-confirms-a-new-file.md)
- [Rot stayed in a mirror's tree](rotten-twin-stays-in-tree.md)
- [Second owner fills the servers home](second-owner-fills-the-servers-home.md)
- [One owner's slow offers held up every other owner's `share`](slow-offers-hold-up-share.md)
- [A wait confirmed an object that a prune then deleted](slow-prune-deletes-confirmed-files.md)
- [One damaged record of a few bytes stopped a mirror](small-record-stops-mirror.md)
- [A sparse copy of a file hid it from `--bytes`](sparse-twin-passes-the-disk-limit.md)
- [A mirror's tree mixed two versions for good](stopped-mirror-leaves-mixed-tree.md)
- [A store alone cannot export an earlier version that it holds](store-cannot-export-a-tag.md)
- [A tag keeps no file that is replaced before a mirror has copied it](tag-outruns-its-mirror.md)
- [`tag` succeeds although no mirror has the files](tag-trusts-a-count.md)
- [Sharing an export with an earlier take keeps the lost file in the share](takeover-keeps-a-lost-file.md)
- [A laptop on a thin link could never publish many new files](thin-uplink-never-publishes.md)
- [On a disk with no hard links, the tree kept old bytes](tree-without-links-keeps-old-bytes.md)
- [Equal files and empty folders passed `mirror allow --bytes`](twins-pass-limit.md)
- [Two mirrors used one folder as their store](two-mirrors-in-one-folder.md)
- [A mistyped `mirror add --path` stayed appointed if its wait failed](typo-stays-appointed.md)
- [After the upgrade, a mirror's earlier versions still lay in its working folder](upgrade-leaves-versions-in-working-folder.md)
- [An upgraded mirror logged every file as failed](upgraded-mirror-logs-every-file-as-failed.md)
- [A user's folder that was named as a version was taken for the mirror's](users-folder-named-as-a-version.md)
- [The first `mirror verify` after an upgrade failed, though every mirror was whole](verify-fails-after-upgrade.md)
- [A whole mirror failed `mirror verify` on a full disk](verify-fails-on-full-disk.md)
- [`mirror verify` fails for a sound mirror while owners take turns](verify-fails-while-owners-take-turns.md)
- [`mirror verify` left a granted version in a working folder](verify-leaves-version-in-working-folder.md)
- [`mirror verify` passed over damage that the mirror had found first](verify-passes-damage-found-first.md)
- [`mirror verify` takes the shared folder for a copy](verify-passes-the-shared-folder.md)
- [`mirror verify` does not check a version for which the mirror does not count](verify-skips-uncounted-version.md)
- [One `mirror verify` stopped the mirror of a busy share for good](verify-stops-a-busy-mirror.md)
- [`--wait` counts the publisher's own files if a mirror has adopted that folder](wait-counts-an-adopted-source.md)
- [`--wait` was confirmed by the very file that was shared](wait-counts-the-sources-own-folder.md)
- [`--wait` skipped a mirror of some paths once one of its two owners had left](wait-forgets-a-parts-other-owner.md)
- [A wait for a whole share left a hole in the mirror's tree](wait-leaves-tree-wrong.md)
- [A job's `--wait` succeeded though no mirror had its files](wait-passes-with-no-mirror.md)
- [A mirror that published dropped out of waits](wait-skips-mirror-that-published.md)
- [`--wait` skipped a mirror of some paths that had published](wait-skips-partial-mirror-that-published.md)
- [Waiting farm swamps healthy mirror](waiting-farm-swamps-healthy-mirror.md)
- [Widened mirror loses earlier versions](widened-mirror-loses-earlier-versions.md)
- [Giving a mirror one more path made its earlier versions ungrantable](widening-forgets-versions.md)

### On-demand mirrors

- [A miss that is given up can cost a unit](abandoned-miss-costs-a-unit.md)
- [Sixteen abandoned misses shut a capability out of a mirror](abandoned-misses-never-forgiven.md)
- [A mirror said that no source answers, after they had recovered](avoided-source-counts-as-silent.md)
- [An on-demand mirror did not serve the version that it published](cache-that-publishes.md)
- [An on-demand mirror that is cut off from its sources holds a miss for a second](cut-off-mirror-holds-miss.md)
- [Several on-demand mirrors that are cut off hold a miss for seconds](cut-off-mirrors-hold-a-miss-together.md)
- [A dismissed on-demand mirror kept a share's bytes behind damage in its cache](damaged-cache-outlives-dismissal.md)
- [Mirrors that are asked only for dead shots keep the units that a job's last home needs](dead-shots-keep-units.md)
- [A dead source stopped an on-demand mirror, although another copy was up](dead-source-stops-a-mirror.md)
- [An on-demand mirror that was appointed again refused its first read](first-fetch-after-reappointment.md)
- [A follower waits at each cut-off mirror for a file that was overwritten](follower-asks-each-cut-off-mirror.md)
- [A short stall of a full mirror sends its readers to the laptop](full-mirrors-stall-swamps-laptop.md)
- [Reads of living shots are late after a third of the mirrors die](late-reads-beside-dead-shots.md)
- [An on-demand mirror fetches a piece twice when another mirror asks at the same moment](mirror-fetches-piece-twice.md)
- [A mirror sent away a reader that had nowhere to go](mirror-sends-away-a-reader-that-stays.md)
- [After the grantors moved, an on-demand mirror never fetched for a new share](moved-on-demand.md)
- [Reads that an on-demand mirror sent away were charged twice](moved-reads-pay-twice.md)
- [A holder can flush a cache by delegating to itself](new-leaves-flush-a-cache.md)
- [Now and then one job falls behind for seconds after a third of the mirrors die](one-job-starves-after-mirrors-die.md)
- [A mirror reads ahead for a holder that gives up its misses](read-ahead-for-a-holder-that-gives-up.md)
- [An on-demand mirror charged for misses that nobody had given up](refused-misses-are-charged.md)
- [An on-demand mirror never fetched again after its source came back without proof](restarted-source-stops-a-mirror.md)
- [Misses that were sent away shut out a job that reaches no full mirror](sent-away-misses-shut-a-job-out.md)
- [An on-demand mirror holds a read that the publisher would serve](slow-fetch-holds-read.md)
- [A busy mirror with a very small cache refused reads](small-cache-refuses-reads.md)
- [A mirror that was stopped lost the newest pieces of its cache](stop-loses-newest-pieces.md)
- [A failed deletion of the cache was reported as done](undeleted-cache-is-a-success.md)

### Pruning and unsharing

- [An absent mirror kept an unshared copy for good](absent-mirror-never-unshares.md)
- [A test reads a reverted file before any peer serves it](flaky-read-after-a-revert.md)
- [Inherited store fails prune](inherited-store-fails-prune.md)
- [`prune --last-copy` deletes the only copy of a tagged file](last-copy-prune-deletes-a-tag.md)
- [A mirror that missed a revert deletes the last copy of its file](late-mirror-deletes-a-reverted-file.md)
- [A late `prune` took the last version while an adopted disk was away](late-prune-takes-last-version.md)
- [A late `tag --delete` or `unshare` undoes a later command](late-untag-loses-a-tag.md)
- [Lost file stops prune](lost-file-stops-prune.md)
- [A mirror that was narrowed and widened lost files that it still had](narrow-then-widen.md)
- [Another owner's `unshare` or `prune` skipped the check for a last copy](other-owner-skips-the-last-copy-check.md)
- [After the upgrade from 0.7, `prune --keep-within` can free nothing](prune-by-age-frees-nothing-after-the-upgrade.md)
- [`prune --keep-within` deleted a version that repeated an earlier one](prune-by-age-takes-a-repeated-version.md)
- [`prune` frees a narrowed mirror on the strength of a mount of the share](prune-counts-a-mount-of-the-share.md)
- [A save lands under a hidden name, and a prune deletes it](prune-deletes-a-hidden-save.md)
- [A prune deletes the only copy of a take that stays](prune-deletes-a-kept-take.md)
- [`prune` deleted the records of a version that was about to be published](prune-deletes-offered-version.md)
- [`prune` deleted the only good copy of a file that had been repaired](prune-deletes-repair.md)
- [`prune` deleted a kept version that the library had no record of](prune-deletes-unrecorded-version.md)
- [A prune emptied the store of a mirror that had published](prune-empties-a-publishing-mirror.md)
- [`prune` fails while two owners publish](prune-fails-beside-two-owners.md)
- [`prune` and `unshare` failed over what was no part of the share](prune-fails-without-store.md)
- [A prune ended a dismissed mirror's versions, which its dry run did not list](prune-forgets-a-dismissed-mirrors-versions.md)
- [A full mirror gave up its last whole version for one that could never fit](prune-gives-up-tree-in-vain.md)
- [`prune` exited 0 when a mirror held files back](prune-hides-withheld-files.md)
- [`prune` exited 0 while a mirror kept a withdrawn file](prune-leaves-a-withdrawn-file.md)
- [`prune` left a pruned version in a former mirror's tree](prune-leaves-former-mirrors-tree.md)
- [After `prune`, a mirror never took up a missed version that was granted](prune-skips-missed-version.md)
- [`prune` never ended on a disk that was full to the last block](prune-spins-on-full-disk.md)
- [`prune` deleted a file that a missed, granted version needed](prune-takes-bytes-of-missed-version.md)
- [`prune` passed its check once the last version had lost one file](prune-takes-damaged-last-version.md)
- [`prune` takes the files of a granted version that a mirror missed long ago](prune-takes-version-missed-long-ago.md)
- [`prune` took the copy that a watch had kept of a granted file](prune-takes-watchs-copy.md)
- [`prune --keep-within` deletes all history on a device whose clock is ahead](prune-trusts-its-own-clock.md)
- [Each `prune` left a mirror with more memory](prunes-grow-the-mirror.md)
- [`Client::unshare` took the last copy](r7a-library-takes-last-copy.md)
- [A mirror that was away carried out `unshare` on what had become the last copy](r7b-late-unshare.md)
- [A full mirror deleted the only whole version, for a publisher that had no files](r7c-full-mirror-drops-tree.md)
- [Once a second owner has published, a receiver does not serve its replaced files](second-owner-strands-a-tag.md)
- [A slow `share` took back an `unshare`](share-takes-back-an-unshare.md)
- [A former publisher with a small disk fails every `prune`](small-home-fails-every-prune.md)
- [The version that a mirror kept as the last copy could not be granted](spared-version-cannot-be-granted.md)
- [The receiver's sweep deletes a granted file just after a prune](sweep-deletes-a-granted-file-after-a-prune.md)
- [After a large revocation, `unshare` said that live capabilities name the share](unshare-after-large-revocation.md)
- [`unshare` took the last copy after a mirror had published one folder](unshare-after-path.md)
- [`unshare` said that a whole folder lacked its files](unshare-blames-whole-folder.md)
- [`unshare` takes rclone's cache of a gateway for a copy](unshare-counts-a-cache-of-a-gateway.md)
- [`unshare` counted a view of two stores that were linked](unshare-counts-linked-stores.md)
- [`unshare` counted on a mirror's own tree](unshare-counts-mirrors-tree.md)
- [`unshare` took an overlay on a mount of the share for a copy](unshare-counts-overlay-on-own-mount.md)
- [`unshare` took a mount of the share for a copy](unshare-counts-own-mount.md)
- [`unshare` deleted a folder that another share had adopted](unshare-deletes-adopted.md)
- [`unshare` deleted a user's folder that a mirror had taken for its store](unshare-deletes-folder-behind-link.md)
- [On a disk that ignores case, two shares had one store](unshare-deletes-namesake-share.md)
- [`unshare --revoke` deletes tagged versions with no word](unshare-deletes-tagged-versions.md)
- [`unshare` deleted a version that was published during its check](unshare-deletes-unchecked-version.md)
- [`unshare` deleted a dismissed mirror's copy, the only one](unshare-dismissed-copy.md)
- [`unshare` was refused while the disk of the other copy was busy](unshare-refused-on-a-busy-disk.md)
- [`unshare` does not count a true copy on some FUSE disks](unshare-refuses-plain-fuse-disk.md)
- [`unshare` said that an intact folder no longer had its files](unshare-refuses-touched-folder.md)
- [`unshare` reported a copy freed while its disk was away](unshare-with-store-away.md)
- [`unshare` took the only good copy of a file that had rotted at the publisher](unshare-with-withdrawn.md)
- [A watch and a receiver outlasted an `unshare`](watch-outlasts-an-unshare.md)

### Serving peers

- [Reads that gave up on a hung disk were charged](cancelled-load-is-charged.md)
- [Cancelled reads filled a connection](cancelled-reads-keep-slots.md)
- [Strangers that guessed capabilities had members' reads refused](guessing-strangers-stop-reads.md)
- [`/health` does not answer a probe that closes its sending side](half-closed-probe-gets-no-reply.md)
- [Closing the terminal of `serve` forfeited 48 units](hang-up-forfeits.md)
- [`/health` never answered on a peer or relay that started without a majority](health-at-start.md)
- [A peer's `/health` passed while most grantors' disks hung](healthy-with-hung-disks.md)
- [Reads behind a held window took 11 s to fail](held-window-outlasts-a-move.md)
- [One huge folder was loaded again for each read](huge-folder-reloads.md)
- [One share whose disk hangs stops a peer's other shares](hung-share-stops-the-others.md)
- [A peer that restarts with its grantors serves 3 s late](joint-restart-fails-a-read.md)
- [`show` lags behind the fetches at a source with many mirrors](many-mirrors-fetches-lag.md)
- [A mirror or a receiver with many busy shares deadlocks](many-shares-deadlock-a-server.md)
- [A peer whose task had died would have looked healthy](peer-ignores-dead-task.md)
- [Jobs that were pinned to different versions killed their peer](pinned-versions-kill-peer.md)
- [A save that was not yet shared was called corrupt](r22-replaced-called-corrupt.md)
- [With a full log disk, each restart served a second without a log](read-log-full-disk.md)
- [The read log lacked the replies of a connection that broke](read-log-gap.md)
- [Files reached a reader and were in no line of the read log](read-log-misses-reads.md)
- [A read log on a pipe can fail reads](read-log-pipe-fails-reads.md)
- [A power cut lost far more of the read log than the last second](read-log-power-cut.md)
- [Replies from the disk held their units behind a stuck one](revoked-stuck-reader-is-cut-off.md)
- [A peer or a grantor could not start on a full disk](start-on-full-disk.md)
- [A peer does not stop while its read log's pipe has no reader](stop-waits-for-pipe-reader.md)
- [Strangers filled a peer, and members were turned away](strangers-fill-a-peer.md)
- [Folders of many subfolders took a peer far past its limit on memory](subfolders-pass-the-memory-limit.md)

### The client, and its choice of a peer

- [A read in a backlog is refused after more than 10 s](backlog-refused-after-ten-seconds.md)
- [The reads that sat out an outage waited for one more tick](backlog-waits-a-tick-after-an-outage.md)
- [A busy dispatcher starved the other jobs in its process](busy-dispatcher-starves-other-jobs.md)
- [A member that may revoke its team's capability kept its cache](cache-outlives-own-leaf.md)
- [A cache that reached a peer outlived a revocation](cache-outlives-revocation-beside-peer.md)
- [Mirrors that were cut off used up a read's wait](cut-off-mirrors-use-up-the-wait.md)
- [After a few stalls, a read stayed 400 ms at a deaf peer](earlier-stalls-delay-a-failover.md)
- [A fast job whose count was used up was told to add mirrors](flood-under-used-up-count-blames-the-peers.md)
- [A follower waited for an overwritten version, and was then refused](follower-waits-for-old-version.md)
- [By name, a denied folder seems absent](hidden-folder-seems-absent-by-name.md)
- [A home keeps a file for every following capability](home-keeps-a-file-for-each-job.md)
- [A hung disk used up the time that the publisher needed](hung-disk-uses-up-the-wait.md)
- [A job stayed on a slow mirror beside six idle ones](job-stays-on-a-slow-mirror.md)
- [A read's last chance put off its refusal past 10 s](last-chance-prolongs-a-refusal.md)
- [Reads in a cut ended 5 s after it had healed](late-socket-prolongs-a-read.md)
- [A read hangs once the first runtime of its `Client` is gone](library-hangs-in-second-runtime.md)
- [One lying peer could hide a file](lying-peer-hides-a-file.md)
- [A program with over 256 leaves asked for routes before every read](many-leaves-ask-for-routes-at-every-read.md)
- [After one lost packet, a read waited 30 s for a dead peer](one-lost-packet-makes-reads-hang.md)
- [One peer's "window held" ended reads that others would serve](one-peer-says-window-held.md)
- [An open file fails when its owner renames its folder](open-file-fails-at-rename.md)
- [`Client::open` left a key in a folder that was no home](open-makes-a-key.md)
- [A proof with changed spare bits was accepted](proof-ignores-spare-bits.md)
- [A revoked capability opened a later version](r17-revoked-opens-later-version.md)
- [Reading by name costs more than by id](reading-by-name-costs-more.md)
- [A read is refused only after more than 10 s](refusal-after-ten-seconds.md)
- [A read that every peer refuses can last 11 s](refused-read-keeps-its-last-chance.md)
- [A renewal ended a member's mount and gateway](renewal-kills-members-tools.md)
- [By name, only one grant's revocation is noticed](revocation-of-one-part-is-missed.md)
- [A paced job's waiting reads learned of its revocation at two a second](revoked-crowd-is-refused-slowly.md)
- [A revoked reader was told that no peer is reachable](revoked-reader-told-no-peer.md)
- [A reader that fell a little behind had reads refused](starved-reader-is-refused.md)
- [A listing was paid for again at each attempt while the grantors were away](unconfirmed-listing-is-paid-again.md)
- [By name, a used-up grant is asked for what another could give](used-up-part-answers-for-the-others.md)
- [Reads that only waited used up the reader's processors](waiting-reads-burn-the-readers-cores.md)
- [Reads were told "no majority" seconds after it was back](waiting-reads-go-back-one-at-a-time.md)

### Downloads

- [Adopting a colleague's copy advised the same command again](adopt-advises-itself.md)
- [After a restore, `get --delete --adopt` leaves a withdrawn file that release 0.6 fetched](adopt-after-a-restore-leaves-a-file.md)
- [`get --adopt` kept a withdrawn file in a moved copy](adopt-keeps-a-withdrawn-file.md)
- [The advice for one conflict discarded other edits, and took back renames](advice-for-one-conflict-undoes-other-work.md)
- [One bad file stopped all hard links](bad-file-stops-links.md)
- [A folder that caught up published the bytes that another owner had replaced](catching-up-publishes-replaced-bytes.md)
- [A download that a colleague began lost its mode and time](colleagues-resume-loses-mode-and-time.md)
- [A copy took a file with a decomposed name for absent](copy-misses-an-accented-name.md)
- [Cut frames in `--path` stop the update of the rest](cut-frames-stop-an-update.md)
- [A shot that is cut stops the update of the other shots](cut-shot-stops-an-update.md)
- [A deep chain of folders overflowed the stack](deep-delete-crashes.md)
- [`get --delete` deleted before all had arrived](delete-before-arrival.md)
- [A deleted folder was not reported](dry-run-omits-folder.md)
- [`get` changed the time and mode of the user's own equal file](equal-file-loses-its-time.md)
- [With very few descriptors, `get` blames the peers](few-descriptors-blame-peers.md)
- [`get` panicked when it could start no more threads](few-threads-crash-get.md)
- [`get --delete --replace` leaves a withdrawn file in the folder that published it](first-folder-never-catches-up.md)
- [The first update of a copy by release 0.6 undoes a `chmod -x`](first-update-undoes-a-chmod.md)
- [A full home lost the record in silence](full-home-loses-record.md)
- [`get` deleted a file that was submitted while it ran](get-deletes-a-file-just-submitted.md)
- [`get --delete` took the only copy of a file that a pinned grant named](get-deletes-granted-version.md)
- [`get --delete` deleted files that the device served as another share](get-deletes-in-another-share.md)
- [After a lost server, `get` destroyed the last copy of submitted work](get-deletes-the-last-copy-after-a-lost-server.md)
- [`get` made a new name as a link to the user's file](get-links-to-users-file.md)
- [`get` made two separate files one](get-links-unrelated-files.md)
- [`get` named the unfinished file of another `get`, and exited 0](get-names-anothers-working-file.md)
- [`get` failed in a sandbox without `/proc`](get-needs-proc.md)
- [`get` lost times on FUSE disks, and failed at dead links](get-on-fuse-disks.md)
- [Get skips frames outside the grant](get-skips-frames-outside-the-grant.md)
- [`get` said nothing of an edited file that the share had deleted](get-strands-an-edit-of-a-deleted-file.md)
- [On exFAT, `get --delete` deleted a user's equal file](get-takes-an-equal-file-on-fat.md)
- [Get undoes a users chmod](get-undoes-a-users-chmod.md)
- [A `get` waited without end for a stopped one](get-waits-for-stopped-get.md)
- [`get . --watch` stayed with its old folder](get-watch-of-dot-misses-swap.md)
- [Get watch outlasts a restore](get-watch-outlasts-a-restore.md)
- [A kept copy left names linked that the share had parted](kept-copy-stays-linked.md)
- [The library's download deleted folders and passed dead links](library-download-differs.md)
- [A granted folder that became a link lost its copy](link-empties-copy.md)
- [A hard link got the user's bytes](link-to-edited-file.md)
- [One file that no mirror has ends a whole download](lost-file-ends-the-download.md)
- [One folder that exFAT cannot name stopped a whole `get`](one-folder-name-stops-get.md)
- [Open file outlasts its withdrawal](open-file-outlasts-its-withdrawal.md)
- [`get --delete` deleted the user's own renders](own-file-deleted.md)
- [The user's folder was renamed](own-name-respelled.md)
- [An old version's partial file kept the disk full](own-partials-fill-disk.md)
- [Parallel runs failed with exit 2](parallel-gets-fail.md)
- [Parallel gets took the copy's own links for the user's](parallel-gets-keep-own-links.md)
- [After an upgrade, `get --path` makes the rest of a copy keep a dropped executable bit](partial-update-keeps-an-old-bit.md)
- [`get --replace` of an older version overwrote a later delivery](pinned-get-overwrites-a-delivery.md)
- [Plain `get` left the hard links that release 0.6 had made](plain-get-leaves-old-links.md)
- [A power cut took back a mode](power-cut-loses-mode.md)
- [A watch called an edited copy complete](r42-watch-misses-edit.md)
- [Another user's open file was replaced](r8-open-file-of-other-user.md)
- [A save just before the rename was lost](r8-save-before-rename.md)
- [An older version deleted the owner's originals](r9-get-rolls-back-originals.md)
- [Another home's `get` leaves old bytes in a shared folder, which then publishes them](readers-get-publishes-a-kept-file.md)
- [A rename in case deleted the only name on exFAT](renamed-case-deleted.md)
- [Two names shared one file on exFAT](replace-on-exfat.md)
- [`--delete` never took a folder that had kept its old spelling](respelled-folder-stays.md)
- [A download that was suspended blamed its peers](resumed-get-blames-peers.md)
- [A resumed first download undoes the user's `chmod +x`](resumed-get-undoes-a-chmod.md)
- [Root's `get --delete --replace` keeps a withdrawn file that it wrote itself](roots-get-keeps-a-withdrawn-file.md)
- [Root's `get` makes a replaced file root's](roots-get-takes-a-users-file.md)
- [`get --delete` accepted the served folder](served-folder-emptied.md)
- [`get --delete --adopt` accepted one of the served folders](served-folder-not-refused.md)
- [One slow mirror held up a download](slow-mirror-holds-get.md)
- [Four small wrong answers of `get`](small-wrong-answers-of-get.md)
- [Two copies at one path shared a record](swapped-copy-keeps-deleted.md)
- [Unlisted folder stops all of get](unlisted-folder-stops-all-of-get.md)
- [Update fetches a renamed file](update-fetches-a-renamed-file.md)
- [An update from a rootless container closes files to everyone else](update-in-a-container-shuts-all-out.md)
- [An update opened a file to another group](update-opens-a-file-to-another-group.md)
- [`get --delete --path` exits 0 without a path that the capability does not cover](update-passes-over-an-ungranted-path.md)
- [An update opens a file to a user whose ACL entry was removed](update-restores-a-removed-acl.md)
- [The upgrade's `get --adopt` left a file that had just left the share](upgrade-step-leaves-deleted-file.md)
- [A copy of release 0.6 kept an executable bit that the share had dropped](upgraded-copy-stays-executable.md)
- [Deleting a folder of the copy ended the watch](watch-dies-on-delete.md)
- [A link at an empty folder ended the watch](watch-dies-on-folder.md)
- [The new version of a private file is open to all while it is fetched](working-file-shows-a-private-update.md)

### The mount, and `run`

- [A cancelled job replaced a whole take with four frames](cancelled-job-delivers-half.md)
- [`unmount --check` called a killed mount a usage error](check-after-kill.md)
- [`unmount --check` failed a job that had waited for a frame](check-fails-job-that-waited.md)
- [`unmount --check` passed a job whose shot was renamed under it](check-misses-a-renamed-shot.md)
- [`unmount --check` passes a job that went by an old listing and skipped its last frame](check-misses-a-skipped-last-frame.md)
- [`unmount --check` passes a mixed job whose frames end in `.j2c`](check-misses-frames-with-digit-in-extension.md)
- [`unmount --check` missed a take whose length had changed](check-misses-length-of-take.md)
- [`unmount --check` passed a job that read a hard link in two versions](check-misses-mixed.md)
- [`unmount --check` passes a mixed job if a folder holds two numbered sequences](check-misses-the-first-camera.md)
- [`unmount --check` passed a mixed job while the publisher slept](check-passes-while-peer-sleeps.md)
- [A copy into a job's output opens it to every user](copied-mode-opens-a-jobs-output.md)
- [A crowded mount with no disk cache pays for blocks again](crowded-mount-pays-twice.md)
- [Ctrl-C did not reach a job under `timeout`](ctrl-c-misses-job-under-timeout.md)
- [Ctrl-C in a loop of jobs started the next one](ctrl-c-starts-the-next-job.md)
- [A mount stops sharing blocks once their folder is deleted](deleted-cache-folder-ends-sharing.md)
- [Delivered output stayed on the node, and was called kept](delivered-output-is-called-kept.md)
- [An edit just before a read was taken for one after it](edit-in-the-tick-of-a-read.md)
- [In an outage, a mount's readers got EIO one after another](eio-one-by-one.md)
- [`--expect` passed a folder with a link out of the grant](expect-passes-a-folder-with-dead-links.md)
- [A leftover that failed quickly delivered half a file](failed-leftover-delivers-half.md)
- [Helper script is missed](helper-script-is-missed.md)
- [`run` delivered half a file of a helper's child that was killed](helpers-killed-child-delivers-half.md)
- [A job once missed the signal that `run` should pass on](job-misses-a-passed-signal.md)
- [`run --at .` gave its command an empty folder](job-starts-below-its-mount.md)
- [Every user could read a job's output](jobs-output-is-open-to-all-users.md)
- [A leftover writer was killed amid its file, and the part was delivered](killed-straggler-delivers-half.md)
- [`run` delivered half a file if its killed writer was under a shell](killed-writer-under-a-shell-delivers-half.md)
- [A leftover process could pass for a helper script](leftover-passes-for-a-helper.md)
- [A `grep` on a background writer's log fails the `run`](log-filter-fails-a-run.md)
- [`make` missed a late frame if its rule only listed the folder](make-misses-new-frame.md)
- [`make` missed a frame that was gone and came back](make-misses-returned-frame.md)
- [With many cached files, reads go on for seconds after a revocation](many-files-outlast-a-revocation.md)
- [A misled player on a pinned mount gets a frame that another process has just read](misled-player-gets-a-cached-frame.md)
- [After a restore, a mount serves its cached files for good](mount-keeps-its-cache-after-a-restore.md)
- [After a restore, a mount serves its cache and passes `unmount --check`](mount-reads-on-after-a-restore.md)
- [The mount read a hard-linked file under another of its names](mount-reads-other-name.md)
- [A mount refused other shots after a top-up](mount-refuses-other-shots.md)
- [ffmpeg played half of a mounted cut of symbolic links](mount-shortens-cut-of-links.md)
- [`mount` gave a false reason without `/proc`](mount-without-proc.md)
- [`rsync` kept the first of two saves within a second](o25-rsync-misses-change.md)
- [Blocks that jobs keep open fill their node's disk](open-blocks-fill-a-nodes-disk.md)
- [Open file fails before share](open-file-fails-before-share.md)
- [An open folder listed as empty after a new version](open-folder-lists-empty.md)
- [Each open folder on a mount has its own copy of the listing](open-folders-each-copy-their-listing.md)
- [On a mount, only a program named ffmpeg was kept from ending early](other-player-ends-sequence-early.md)
- [Saves in other shots drain a following mount's count](others-versions-drain-count.md)
- [One failed look-up takes a job's working folder](outage-detaches-a-jobs-folder.md)
- [`--passes 2` ran out in one pass over folders of links](passes-2-and-links.md)
- [`mmap` with `MAP_POPULATE` hung at a refusal](populated-mapping-hangs-at-a-refusal.md)
- [A private job loses an input folder that it spells in two ways](private-job-loses-an-accented-folder.md)
- [`run --private --trim` deleted the frames that the job had left in its folder](private-trim-deletes-unchanged-frames.md)
- [Prune fails a running job](prune-fails-a-running-job.md)
- [`--passes 1` ran out in one pass of scattered reads](r37-one-pass-runs-out.md)
- [`unmount --check` failed a job that fitted a version in between](r43-check-fails-true-job.md)
- [A job outside the mount's process namespace could not reopen a replaced file](r44-estale-outside-namespace.md)
- [A leftover that only read the output failed the job](reader-of-output-fails-the-job.md)
- [A mount went on refusing a process after a top-up](refusal-outlives-top-up.md)
- [After a restore, a mount turned into an empty folder under its job](restore-empties-a-mount.md)
- [A revoked job's blocks stay on the disk, encrypted](revoked-blocks-are-not-purged.md)
- [After a revocation, cached pages stayed readable until the reads under way ended](revoked-pages-stay.md)
- [Run cannot use overwrite](run-cannot-use-overwrite.md)
- [`run --output` delivers a file that is still being written](run-delivers-partial-output.md)
- [`run` deleted the files of a disk that was mounted in its output](run-empties-a-disk-in-its-output.md)
- [`run` emptied the folder that its output was linked to](run-empties-a-linked-output.md)
- [`run` missed a worker that started its successor](run-misses-a-straggler.md)
- [`run` took another capability's mount for its own](run-takes-anothers-mount.md)
- [`run` saw no leftover process under an outer `/proc`](sandboxed-run-misses-stragglers.md)
- [`run` delivers a failed leftover's half file if a second leftover runs](second-leftover-hides-a-failed-writer.md)
- [A second listing hid a mixed job from `unmount --check`](second-listing-hides-a-mixed-job.md)
- [A `cp -al` snapshot gives unchanged files new inodes on a mount](snapshot-changes-inodes.md)
- [A home that hangs stops a mount's reads, and keeps revoked bytes readable](stalled-home-keeps-revoked-bytes.md)
- [Processes that stop within a file together wasted over a sixteenth](stopped-readers-waste-the-count.md)
- [A mount that is on the PATH cannot be unmounted in an outage](tools-on-the-path-stop-unmount.md)
- [`cp -u` missed a late change that was read through another mount](two-mounts-miss-change.md)
- [Two mounts took one folder](two-mounts-take-one-folder.md)
- [A run that got two signals ended with either's exit code](two-signals-give-either-exit-code.md)
- [An exact count does not read frames of differing length](uneven-frames-outrun-exact-count.md)
- [A job that was granted one frame too few got no sign of it](ungranted-input.md)
- [`unmount` fails if a dead mount's janitor is sooner](unmount-races-with-the-janitor.md)
- [One refused frame shut a worker out of its earlier ones](worker-loses-its-earlier-frames.md)

### The gateway

- [`aria2c -c` joined two versions through one gateway](aria2-joins-versions.md)
- [A crowded gateway with no disk cache pays for blocks again](crowded-gateway-pays-twice.md)
- [Damage to the device's cache costs units for blocks that fit the memory](damaged-cache-pays-again.md)
- [Deleting the home's cache let aria2 join two versions](deleted-cache-joins-versions.md)
- [A reader with few descriptors pays again for partly read blocks](few-descriptors-pay-again.md)
- [`ffmpeg -xerror` made a short clip of frames that end like a movie](ffmpeg-ends-early-at-gateway.md)
- [ffmpeg made a short clip of a sequence that is numbered by its folders](ffmpeg-misses-numbered-folder.md)
- [ffmpeg never saw a playlist grow](ffmpeg-never-sees-playlist-grow.md)
- [`ffmpeg -xerror` made a short clip of frames with other endings](ffmpeg-short-clip-of-other-endings.md)
- [`ffmpeg -xerror` exited 0 with a damaged or short clip](ffmpeg-xerror-succeeds.md)
- [ffmpeg hung when it opened three clips through a gateway](gateway-hangs-ffmpeg.md)
- [The gateway sent a whole clip after a revocation](gateway-sends-clip-after-revocation.md)
- [Whoever saw a gateway's URL could spend its capability](gateway-url-lets-others-in.md)
- [lftp's `get -c` joined two versions](lftp-joins-versions.md)
- [A playlist of over 256 files lost the ranges of a changed file](long-playlist-loses-ranges.md)
- [A long stall of a gateway's home can use up a count](long-stall-uses-up-a-count.md)
- [The gateway refused a range that named its version](named-version-range-refused.md)
- [Paused replies took memory that the cache did not count](paused-replies-pass-the-cache.md)
- [`--pin` ends after 1,024 versions](pin-fails-after-1024-versions.md)
- [`curl -C -` joined two versions under pinned capabilities](pinned-gateway-joins-versions.md)
- [A gateway with `--pin` said "try later" once its version was pruned](pinned-gateway-pruned.md)
- [`rclone copy` exited 0 with nothing, or with a listing in place of a folder](rclone-copies-no-folder.md)
- [rclone took the start of a longer new file for the whole](rclone-mount-cuts-a-grown-file.md)
- [rclone's mount cuts a file that has grown since its listing](rclone-mount-cuts-a-small-file.md)
- [A disk cache that is smaller than the memory makes a reader pay again](small-disk-cache-pays-again.md)
- [A tool of an unknown name joined two versions at a new gateway](unknown-tool-joins-versions.md)

### Python

- [`end_transaction` in another task can deliver nothing](another-tasks-end-delivers-nothing.md)
- [One thread's failed transaction cancelled another's `put`](anothers-transaction-swallows-a-put.md)
- [An unclosed pyarrow stream was delivered if a call or a return dropped it](arrow-stream-dropped-in-a-call-is-delivered.md)
- [A block delivers the files of an inner transaction that failed](block-delivers-a-failed-inner-transaction.md)
- [A new fsspec let one open file join two versions](blockcache-joins-versions.md)
- [A pool that was still at work had half of its files delivered](busy-pool-is-delivered-half.md)
- [A refused read left zeros in fsspec's block caches](cache-gives-zeros.md)
- [A compressed file under `simplecache` was never delivered](cached-compressed-write-is-dropped.md)
- [Under a caching layer, Python's `get` made an untrue copy](cached-get-is-untrue.md)
- [`open_files` and transactions under `simplecache` crashed](cached-open-files-crashes.md)
- [A failed transaction drops what another task wrote by URL](cached-transaction-drops-anothers-file.md)
- [A closed compressed file was never delivered](closed-compressed-file-is-not-delivered.md)
- [A cache that unpacks kept an empty file after a refusal](compressed-cache-keeps-failure.md)
- [A command in a copy of a home ended its live loans](copied-home-ends-a-live-loan.md)
- [A dropped pyarrow stream replaced a file with a part](dropped-arrow-stream-replaces-a-file.md)
- [A DuckDB query of Parquet now and then fails on a short read](duckdb-gets-a-short-read.md)
- [DuckDB gave wrong sums through `simplecache::` and `filecache::`](duckdb-mixes-reads-of-a-cached-copy.md)
- [DuckDB fails on Parquet through the Python package](duckdb-races-seek-and-read.md)
- [A generator that was ended dropped its open file in silence](ended-generator-drops-its-file.md)
- [A task that fails after `start_transaction` blocks later transactions](ended-task-blocks-all-transactions.md)
- [Python returned the gateway's error text as a file's bytes](error-text-as-data.md)
- [`sys.exit(0)` in a transaction dropped its files in silence](exit-zero-drops-a-transaction.md)
- [`sys.exit(0)` in a block dropped the file in silence](exit-zero-drops-a-written-file.md)
- [A failed transaction delivers a pyarrow dataset](failed-transaction-delivers-a-dataset.md)
- [A failed transaction delivers the files of its slower tasks](failed-transaction-delivers-late-tasks.md)
- [A `finally` after a bare `raise` delivered half a file](finally-after-reraise-delivers-half.md)
- [Python's `find(withdirs=True)` did not end among folders that link to each other](find-never-ends.md)
- [A first read hung while forked workers lived](fork-hangs-first-read.md)
- [Two of fsspec's helpers ignore every error](fsspec-helpers-hide-refusal.md)
- [`fsspec.open` dropped `wait` and `if_hash`](fsspec-open-drops-wait.md)
- [fsspec's `generic` left refused files out of `cat`](generic-cat-omits-refused-files.md)
- [A file from fsspec's generic filesystem joined versions](generic-filesystem-joins-versions.md)
- [fsspec's rsync returned without the files that were refused](generic-rsync-skips-refused-files.md)
- [Generic takes a refusal for absence](generic-takes-a-refusal-for-absence.md)
- [`glob` left out a file that every version had](glob-misses-renamed.md)
- [A repeated read of a gzip file skipped bytes](gzip-read-skips-bytes.md)
- [A transaction that another caller enters drops its files in silence](handed-transaction-drops-its-files.md)
- [Idle open files kept Python from reading](idle-files-block-reads.md)
- [Ignored sigchld hides a failed wait](ignored-sigchld-hides-a-failed-wait.md)
- [An interrupted Python call lost its gateway](interrupted-python-call-loses-gateway.md)
- [A read that Ctrl-C interrupted did not keep its position](interrupted-read-skips.md)
- [A killed Python lender's loan stayed live](killed-lender-keeps-its-loan.md)
- [A killed Python job's `put` replaced its retry](killed-python-put-undoes-its-retry.md)
- [Under a caching layer of fsspec, a refusal looked like absence](layer-hides-refusal.md)
- [fsspec's layers gave other bytes than were asked for](layers-give-other-bytes.md)
- [A loan to two devices revoked only one](lend-to-two-revokes-one.md)
- [A block that ran out of descriptors left its loan live](lender-keeps-no-descriptor.md)
- [A mapping missed a key in Unicode form NFD](mapping-misses-other-spelling.md)
- [Open files under several capabilities use up Python's descriptors](open-python-files-use-up-descriptors.md)
- [A transaction that another thread has replaced delivers what it rolls back](overtaken-rollback-delivers.md)
- [A transaction on an object of its own cancels a write by URL](own-object-cancels-anothers-write.md)
- [A pattern with one match lost that folder's name](pattern-drops-a-lone-folders-name.md)
- [Pillow took a refusal for the end of a TIFF](pillow-sees-a-short-stack.md)
- [A pool's callbacks, and a transaction that spans its tasks, escape a cancellation](pools-work-escapes-a-transaction.md)
- [A `prune` broke Python's open files and walks](prune-breaks-python-reads.md)
- [Python's `put` took a folder's name for a pattern](put-pattern-takes-another-folder.md)
- [pyarrow left linked files out of a dataset](pyarrow-drops-links.md)
- [Python denies a range of frames that was widened](python-denies-a-widened-range-of-frames.md)
- [Python left out names with brackets](python-drops-names-with-brackets.md)
- [Python loses track of what a share's name stands for](python-forgets-what-a-name-stood-for.md)
- [Python's `get` failed in another user's folder](python-get-fails-in-group-folder.md)
- [Python's `get` joins two files behind a descriptor](python-get-joins-files-in-a-descriptor.md)
- [Python's `get` put two files under one name on exFAT](python-get-joins-names.md)
- [Python's `get` kept links that led elsewhere in the copy](python-get-keeps-wrong-links.md)
- [Python's `get` named a file before it was on disk](python-get-names-unsynced-file.md)
- [Python's `get` opens a private file to every user](python-get-opens-a-private-file.md)
- [Python's `get` raised `RuntimeError` at a link that loops](python-get-raises-at-a-loop.md)
- [Python's `get` to `/dev/stdout` erases the output so far](python-get-to-stdout-erases-the-output.md)
- [Python's `get` to `/dev/stdout` loses files if the output is redirected](python-get-to-stdout-splits-the-output.md)
- [Python's `get` made untrue copies unless it was a plain recursive one](python-get-untrue.md)
- [Python's `get` wrote through a link of an earlier copy](python-get-writes-through-old-link.md)
- [`put_file` of a folder published private files](python-put-file-delivers-a-whole-folder.md)
- [Three frames that were put to `v001/` became one file](python-put-file-ignores-slash.md)
- [Two source folders of one name replaced each other's files](python-put-joins-two-folders.md)
- [`put` did not expand `~`](python-put-misses-home-folder.md)
- [Python's `put` of a list said that nothing was published, though a part was](python-put-of-a-list-is-not-whole.md)
- [A pattern left out hidden files](python-put-skips-dot-files.md)
- [Python stayed denied after its device was admitted again](python-stays-denied.md)
- [Python gave up on a slow link that was making progress](python-times-out-on-slow-link.md)
- [Python's writes lost files without an error](python-writes-lose-files.md)
- [A written file had the mode `rb+`](python-written-file-says-it-reads.md)
- [One `cat_ranges`, or one file under `blockcache::`, mixed two versions](ranges-mix-versions.md)
- [A refused file hung `multiprocessing.Pool`](refusal-hangs-pool.md)
- [An exception that was raised again delivered half a file](reraised-error-delivers-half.md)
- [A transaction that was started again delivered nothing](restarted-transaction-delivers-nothing.md)
- [Python's `get`, run by root, shuts a user out of their own file](roots-get-shuts-out-the-owner.md)
- [Ending an inner transaction twice cancels the outer one in silence](second-end-cancels-the-outer-transaction.md)
- [A second `start_transaction` loses all that the first one's threads write later](second-start-strands-its-workers.md)
- [Workers that shared a cache folder found keys missing](shared-cache-loses-keys.md)
- [A shared `filecache` gave a version that had been taken back](shared-filecache-misses-rollback.md)
- [Three small wrong answers of the Python package](small-wrong-answers-of-python.md)
- [Four small wrong answers of Python and the gateway](small-wrong-answers.md)
- [One line on stderr hung Python for ever](stderr-line-hangs-python.md)
- [A test failed when a renewal cut a gateway's reply short](test-misses-a-reply-cut-by-a-renewal.md)
- [A text read lost bytes when it was repeated after a top-up](text-read-skips.md)
- [A failed transaction dropped another coroutine's file](transaction-cancels-another-coroutine.md)
- [One thread's failed transaction cancelled another's write](transaction-cancels-anothers-write.md)
- [A transaction delivered an unclosed file](transaction-delivers-unclosed-file.md)
- [A transaction dropped the files of forked workers](transaction-drops-workers-files.md)
- [A transaction that is ended from another task or thread delivers nothing](transaction-ended-elsewhere-delivers-nothing.md)
- [A block that commits in batches loses its last batch, and all later writes](transaction-in-batches-loses-the-rest.md)
- [A transaction cannot tell for whom an older thread works](transaction-misses-an-older-worker.md)
- [A dropped text file replaced a confirmed one with a part](unclosed-text-file-is-delivered.md)
- [Python's `walk` lost its version to the reads in its own loop](walk-fails-while-its-loop-reads.md)
- [A failed transaction delivers what its workers wrote by URL](workers-url-escapes-a-transaction.md)
- [A class that wraps `fs.transaction` cannot end it](wrapped-transaction-cannot-end.md)
- [A write with a keyword escaped its transaction](write-option-escapes-a-transaction.md)
- [zarr 2 read zeros where the count had run out](zarr2-gives-zeros.md)
- [zarr 2 still read zeros, or no attributes, at a refusal](zarr2-swallows-refusal.md)

### Writes

- [Accented names take quadratic time](accented-names-take-quadratic-time.md)
- [The audit counts names that were taken back](audit-counts-names-that-were-taken-back.md)
- [A backup hid a confirmed frame](backup-hides-a-confirmed-frame.md)
- [Busy receiver is taken for dead](busy-receiver-is-taken-for-dead.md)
- [`receive` accepts a cloud folder, and every `put` then fails](cloud-folder-fails-every-put.md)
- [`put` confirmed an empty folder that no version had](confirmed-folder-was-not-published.md)
- [A conflict at the second receiver publishes half of a `submit`](conflict-at-second-receiver-publishes-half.md)
- [After a `get` that was cut off, `submit` sees no deletion of what it brought](cut-off-get-hides-a-deletion.md)
- [After an update that was cut off, `submit` brought back a deleted file](cut-off-update-submits-a-deleted-file.md)
- [Deep put takes quadratic time](deep-put-takes-quadratic-time.md)
- [A delivery's deletion or move changes who may read a file on the receiver](deleted-folder-opens-its-files.md)
- [A delivered deletion records a folder that the receiver lacks](deletion-leaves-a-folder-in-the-record.md)
- [exFAT took no delivery, and sshfs failed each first one](deliveries-on-exfat-and-sshfs.md)
- [A delivery applied an edit of `.countdownignore` that nobody had shared](delivery-applies-unshared-excludes.md)
- [A delivery takes the name of a file that the owner has open](delivery-hides-an-open-file.md)
- [Deliveries went into the mount point of a missing disk](delivery-into-a-mount-point.md)
- [A delivered file lacked its setgid folder's group](delivery-lacked-its-folders-group.md)
- [Empty folder is refused beside anothers file](empty-folder-is-refused-beside-anothers-file.md)
- [A job that delivered nothing succeeded](empty-job-succeeds.md)
- [A file's executable bit made it another's](executable-bit-disowned-a-file.md)
- [Farm uses up receivers descriptors](farm-uses-up-receivers-descriptors.md)
- [A receiver in `/media` refused the path `media/day1`](folder-named-as-the-top-is-refused.md)
- [A folder that has left the share keeps its name taken at the receiver](folder-that-is-behind-keeps-a-name.md)
- [A `submit` that the group has forgotten counts as unpublished](forgotten-submit-counts-as-unpublished.md)
- [A grant to write frames made a folder under a frame's name](frame-grant-made-a-folder.md)
- [`get --watch` put an old take over a confirmed delivery](get-displaced-a-delivery.md)
- [An owner's `get` hid her `chmod` from `submit`](get-hides-an-owners-chmod.md)
- [An heir never settled a lost receiver's retake](heir-never-settles-a-lost-receivers-retake.md)
- [A `.nfs...` name fails a `put`](hidden-name-fails-a-put.md)
- [One hung folder stops a receiver's other shares](hung-folder-stops-other-deliveries.md)
- [A job replaces a frame that two reverts have put back](job-replaces-a-reverted-frame.md)
- [A private job delivers the half frame of a killed helper](killed-helper-delivers-half.md)
- [Killed helper fails a whole job](killed-helper-fails-a-whole-job.md)
- [A killed `put` replaced the file of its retry](killed-put-replaces-its-retry.md)
- [A `share` that was killed behind its commit hid a later change from `submit`](killed-share-blinds-submit.md)
- [A killed `submit` takes a colleague's change for its own](killed-submit-owns-a-colleagues-change.md)
- [A late packet published a file that was taken back](late-packet-publishes-a-taken-back-file.md)
- [A leftover that was killed between two files had its output delivered](leftover-killed-between-files.md)
- [An owner that cannot write its top folder cannot receive](locked-top-folder-cannot-receive.md)
- [Locked top folder loses a deletion](locked-top-folder-loses-a-deletion.md)
- [A path of just 4,096 bytes was refused for a conflict](longest-path-blames-a-conflict.md)
- [A moved copy submits a file that a colleague has deleted](moved-copy-submits-a-deleted-file.md)
- [A folder that was moved away and back disowned a writer's files](moved-folder-disowned-files.md)
- [A new folder at a copy's path deletes files that it never had](new-folder-submits-anothers-deletions.md)
- [New receiver refuses retakes](new-receiver-refuses-retakes.md)
- [One bad bit in a receiver's log deletes a published frame](one-bad-bit-deletes-a-published-frame.md)
- [Others ignore file stops put](others-ignore-file-stops-put.md)
- [A delivery fails if another owner publishes meanwhile](overtaken-delivery-is-refused.md)
- [An owner's `submit` brings back a file that its `share` had published](owners-submit-undoes-a-deletion.md)
- [`put --replace` of a plain copy of a fetched folder replaces every file](plain-copy-replaces-all.md)
- [A plain `put` of an unchanged copy brought back a deleted file](plain-put-brings-back-a-deleted-file.md)
- [After a power cut, `put --replace` took a copy for a folder that had fetched nothing](power-cut-blinds-a-copy.md)
- [After a power cut, `submit` published an empty file over confirmed work](power-cut-empties-a-submitted-file.md)
- [After a power cut, a file that never arrived counts as fetched](power-cut-makes-a-file-fetched.md)
- [A private job that deletes a folder and makes it again succeeds, and the old files stay](private-job-empties-a-folder-unseen.md)
- [A private job that touches its scene's folder delivers nothing](private-job-is-refused-its-frames.md)
- [A revoked writer's files were published after `revoke --wait`](published-after-revocation.md)
- [`put` confirmed the earlier bytes of a file that changed while it was sent](put-confirmed-a-file-that-grew.md)
- [`put` delivers an empty file for one that states no size](put-delivers-a-proc-file-empty.md)
- [`put` fills the bare mount point of a disk that no delivery has met](put-fills-a-new-disks-mount-point.md)
- [`put` hung behind a suspended `share`, and its file was unreadable meanwhile](put-hung-behind-a-stopped-share.md)
- [A `put` was confirmed into a folder that no longer received](put-into-the-former-folder.md)
- [A put in a fetched folder left out its user's own files](put-leaves-out-the-users-work.md)
- [`put --replace` from a fetched folder replaced a colleague's new file](put-replace-takes-a-new-name.md)
- [`put --replace` undid a colleague's edit](put-replace-undoes-a-colleague.md)
- [`put --replace` replaces or trims the owner's unshared work](put-replaces-unshared-work.md)
- [`put` respells a name that has a combining accent](put-respells-a-name.md)
- [Put wait checks every version](put-wait-checks-every-version.md)
- [Put wait fails for anothers file](put-wait-fails-for-anothers-file.md)
- [A reader's long share fails deliveries](readers-long-share-fails-deliveries.md)
- [`receive` ended paths in silence, and gave advice that did not work](receive-misled-its-owner.md)
- [A receiver keeps the memory of each large delivery](receiver-keeps-each-deliverys-memory.md)
- [A receiver outlasts an `unshare` by release 0.6](receiver-outlasts-an-unshare-of-0-6.md)
- [A damaged record was blamed on the writer's name, and the log named no path](receivers-faults-were-misreported.md)
- [A refused `receive --folder` moved the deliveries all the same](refused-receive-moved-deliveries.md)
- [Refusing a take takes minutes](refusing-a-take-takes-minutes.md)
- [A rename brings back a file that a colleague has deleted](rename-undoes-a-deletion.md)
- [An owner can publish a revoked writer's unconfirmed file unawares](renamed-copy-publishes-an-unconfirmed-file.md)
- [A renamed folder published a revoked writer's retake](renamed-folder-publishes-a-revoked-retake.md)
- [A renewal of a member's leaf failed its `put`](renewal-failed-a-members-put.md)
- [The repeat of a killed `submit` brings back a deleted file](repeated-submit-undoes-a-deletion.md)
- [A refused `put --replace` advised `put --replace`](replace-advises-replace.md)
- [Replaced file escapes its folders acl](replaced-file-escapes-its-folders-acl.md)
- [A replaced file could be read by users whom its folder shut out](replaced-file-left-its-private-folder.md)
- [A receiver's restart fails `put --wait`](restart-fails-put-wait.md)
- [A dead receiver's packet could publish after `revoke --wait`](restart-frees-units-before-its-announcement.md)
- [Restore refuses every delivery](restore-refuses-every-delivery.md)
- [After a restore, a killed receiver deletes the files of its last commit](restore-sweeps-a-committed-delivery.md)
- [Jobs read half of a retake, and exit with 0](retake-is-read-half-old.md)
- [A retake on exFAT or NFS lost the owner's save](retake-on-exfat-loses-a-save.md)
- [A job that fetched its whole shot cannot replace an earlier try's frames](retried-job-cannot-replace.md)
- [After a `revert`, a job cannot deliver to the reverted paths](revert-stops-a-retake.md)
- [`submit --delete` leaves an empty folder where a `revert` has deleted a file](reverted-file-keeps-its-folder.md)
- [A revoked writer was told that its own file's name was taken](revoked-retake-is-called-taken.md)
- [After a second owner's `share`, no artist can change those files](second-owners-share-stops-a-submit.md)
- [A second receive ends the first](second-receive-ends-the-first.md)
- [What a restarted receiver places passes for its owner's change](settled-delivery-passes-for-owners-work.md)
- [An owner's `share` does not know what its `submit` has sent](share-and-submit-forget-each-other.md)
- [A shorter retake kept the old take's tail](shorter-retake-keeps-old-tail.md)
- [With two receivers on a busy machine, a confirmed file is refused for a moment](slow-receiver-misses-anothers-version.md)
- [A smaller retake was refused as a missing disk](smaller-retake-is-refused.md)
- [Sticky folder refuses second users receive](sticky-folder-refuses-second-users-receive.md)
- [`submit` can never put a file where a folder was](submit-cannot-replace-a-folder.md)
- [`submit --delete` deleted the files of a disk that was not mounted](submit-deletes-an-unmounted-disk.md)
- [`submit` from exFAT splits a folder by case, and makes files executable](submit-from-exfat-splits-a-folder.md)
- [`submit` missed an edit through a mapping on tmpfs](submit-misses-a-mapped-edit.md)
- [`submit` missed the deletion of a file that `put` had delivered](submit-misses-the-deletion-of-a-put-file.md)
- [`submit` and `put` published half of a file that was being written](submit-publishes-an-open-file.md)
- [`submit` publishes the old file that `get` kept](submit-sends-a-kept-file.md)
- [`submit` published another share that was fetched into a subfolder](submit-sends-a-nested-copy.md)
- [`submit --under` published the files of another share](submit-sends-another-shares-files.md)
- [`submit` undoes a colleague's `chmod`](submit-undoes-a-chmod.md)
- [`submit --wait` succeeded though no mirror had the files](submit-wait-does-not-wait.md)
- [A suspended prune holds publications](suspended-prune-holds-publications.md)
- [A revoked writer is told to use another name](swept-delivery-is-called-bad-input.md)
- [A late `put` replaced a take that its owner had put back with its exact time](take-put-back-is-still-the-writers.md)
- [A teammate's plain `put` overwrites a submitted edit](teammates-put-overwrites-an-edit.md)
- [`put --replace --trim` from a copy deleted a colleague's frames](trim-deletes-a-colleagues-fix.md)
- [A trim left frames, and exited with 0](trim-leaves-frames-in-silence.md)
- [A trim misses frames that the receiver's folder lacks](trim-misses-a-receiver-that-is-behind.md)
- [An upgrade from an unreleased build cuts the receiver's log short](upgrade-cuts-the-receivers-log.md)
- [One used-up capability stops the update of another's paths](used-up-shot-stops-another.md)
- [`share` called a delivered file lost while it waited for its name](waiting-file-is-called-lost.md)
- [A delivery to the folder's path on disk made that path again inside the share](write-took-a-disk-path.md)
- [A writer that knew a file's bytes could replace it](writer-owns-a-known-file.md)
- [A writer replaced a take that the owner had gone back to](writer-replaced-a-restored-file.md)
- [A writer replaced the share's file through a change that the owner had not shared](writer-replaces-through-unshared-change.md)
- [Xfs project takes no delivery](xfs-project-takes-no-delivery.md)

### Teams and links

- [The Back button showed a revoked link as live](back-button-shows-revoked-link.md)
- [Changed hls movie loses segments](changed-hls-movie-loses-segments.md)
- [A movie that had changed under a link never played again](changed-movie-never-plays.md)
- [A list of checksums was cut short behind a proxy](checksums-cut-short-behind-proxy.md)
- [Dead peer keeps a nodes place](dead-peer-keeps-a-nodes-place.md)
- [A team gets a delegation that no member can read](deepest-team-cannot-read.md)
- [Delegation serves 14 members](delegation-serves-14-members.md)
- [Delivered row for unsent bytes](delivered-row-for-unsent-bytes.md)
- [A delivered upload was called undelivered](delivered-upload-is-called-undelivered.md)
- [A double click opened another row](double-click-opens-another-row.md)
- [A link's first download had bytes of two versions](first-download-joins-versions.md)
- [An open page of a following link stayed in its version](following-page-stays-in-old-version.md)
- [A following link's pages cost nothing](following-pages-are-free.md)
- [The guide's wget line deleted delivered files](guide-deletes-index-html.md)
- [The delivery guide's wget lost files, and exited 0](guides-wget-loses-files.md)
- [A hidden tab played on after a revocation](hidden-tab-plays-after-revocation.md)
- [After a portal's kill, a `delivered` row can count bytes that never left](killed-portal-counts-unsent-bytes.md)
- [A download that is cut off and resumed is not recorded](killed-portal-forgets-parts.md)
- [A killed `team member` took effect after a later removal](late-packet-readmits-a-member.md)
- [Listed file refuses rclone](listed-file-refuses-rclone.md)
- [Viewers of a large folder filled the portal's memory](listings-fill-portals-memory.md)
- [A manager can end owners' links by removing their portal](manager-removes-a-portal.md)
- [A member's running mount keeps a leaf that has been replaced](members-mount-keeps-old-leaf.md)
- [New team shows old teams rows](new-team-shows-old-teams-rows.md)
- [A player kept the old take under the new take's checksum](old-take-stays-under-a-new-checksum.md)
- [The page blamed the browser for an outage](page-blames-browser-for-outage.md)
- [The portal's page hides failures, and shows old facts](page-hides-failures.md)
- [The page said nothing of a failed download](page-is-silent-on-failed-download.md)
- [The page kept a notice whose cause had passed](page-keeps-an-old-notice.md)
- [The page lost its place and its focus](page-loses-place-and-focus.md)
- [The page offered an empty list of checksums](page-offers-empty-checksums.md)
- [The page's player went on in another file](page-plays-on-in-other-file.md)
- [The page played a ProRes movie as sound alone](page-plays-sound-without-picture.md)
- [A link's page showed what the link had at its first visit](page-shows-first-allowance.md)
- [The page gave no sign of waiting](page-shows-no-waiting.md)
- [`link --passes` gives far too many reads for folders that link to each other](passes-price-refused-routes.md)
- [Paused viewer holds links pages](paused-viewer-holds-links-pages.md)
- [Portal drops a joined certificate](portal-drops-a-joined-certificate.md)
- [The portal's checksums and pages mishandled symbolic links](portal-mishandles-symbolic-links.md)
- [A restarted portal refused to resume an unchanged file](portal-restart-refuses-resume.md)
- [A download resumed in another version after the portal restarted](portal-resumes-in-other-version.md)
- [`rclone copy` of a link exits 0 after 2,000 files of a folder](rclone-copies-one-page.md)
- [An rclone mount that keeps to a version is refused after another rclone's listing](rclone-in-a-version-is-refused.md)
- [`rclone copy` exits 0 without the files whose HEAD got no answer](rclone-skips-files-of-a-stopped-portal.md)
- [`rclone copy` exits 0 without the files that a link refused](rclone-skips-refused-files.md)
- [A link that runs out makes rclone empty the files that it already has](rclone-stand-in-empties-a-copy.md)
- [After a top-up, an rclone that sends no HEAD stays refused](rclone-stays-refused-after-a-top-up.md)
- [Removed devices are never forgotten](removed-devices-are-never-forgotten.md)
- [Removed portal never exits](removed-portal-never-exits.md)
- [A renewal cut a link's downloads, or had it called revoked](renewal-breaks-a-link.md)
- [Renewal fails a waiting request](renewal-fails-a-waiting-request.md)
- [A repeated `revoke LEAF` shuts out a member that was admitted again](repeated-revoke-ends-a-readmission.md)
- [A revoked link's viewers kept their downloads and their seats](revoked-link-keeps-viewers.md)
- [A revoked link played a movie from the browser's memory](revoked-link-plays-from-memory.md)
- [Scattered download has no row](scattered-download-has-no-row.md)
- [A notice that grew covered the player's controls](taller-notice-covers-the-player.md)
- [Team does not grow to fit](team-does-not-grow-to-fit.md)
- [Two resumed downloads one row](two-resumed-downloads-one-row.md)
- [Unsent file refuses ranges](unsent-file-refuses-ranges.md)
- [An upload delivered a file that had changed since it was read](upload-delivers-a-file-that-has-changed.md)
- [An upload joined two files with the same name, size and time](upload-joins-two-files.md)
- [The upload page did not say what it had left out, renamed or lost](upload-page-does-not-say-what-it-left-out.md)
- [One 429 from a proxy ended an upload](upload-stops-at-a-rate-limit.md)
- [The guide's wget exited with 0 without a file, or under another spelling](wget-misses-or-respells-names.md)
- [Wget uses up link on linked folders](wget-uses-up-link-on-linked-folders.md)

### The command line

- [A closed pipe turned a failure into exit 0](closed-pipe-is-success.md)
- [A command crashed as it ended](crash-at-exit.md)
- [`--dry-run` passed an unknown holder, and a count that was too large](dry-run-passes-what-would-fail.md)
- [`grantor keys` exited 1 when its reader left](grantor-keys-fails-under-head.md)
- [Idle after an old disk](idle-after-an-old-disk.md)
- [Idle lists busy devices](idle-lists-busy-devices.md)
- [Under a caller that ignored SIGCHLD, `unmount --check` failed a clean job](ignored-sigchld.md)
- [Ls calls present frames missing](ls-calls-present-frames-missing.md)
- [A time is taken for something else than its writer meant](mistyped-times-are-obeyed.md)
- [The package installed behind a program that was copied by hand](package-is-shadowed.md)
- [Three reports of units were untrue](reports-of-units-are-untrue.md)
- [Silent connections hang health](silent-connections-hang-health.md)
- [A log that nobody read stopped the grantors and the gateway](stalled-log-hangs.md)
- [A command that took effect did not say that it may have](undecided-command-does-not-say-so.md)
- [The peer's systemd unit made a linked store read-only](unit-blocks-linked-store.md)
- [An interrupted first `up` left a folder that never opened](up-interrupted.md)
- [A used-up plain grant vanishes from its share's name](used-up-plain-grant-vanishes.md)
- [After a wrong clock or a restore, a time names an earlier version](wrong-dates-name-the-wrong-version.md)

### The simulation and the lab

- [A test of routers forbade a failover](artists-test-forbade-a-failover.md)
- [The simulation's checker wanted units in a record that never gets any](checker-and-void-records.md)
- [A browser test waited for a driver that had lost its port](chromedriver-lost-its-port.md)
- [A random history charged a member's leaf for its team's units](history-charges-a-members-leaf.md)
- [The test of a large record used an emptied folder](large-records-test-had-no-files.md)
- [A runtime file that was moved stays locked for a moment after its release](moved-runtime-file-stays-locked.md)
- [The simulation's last probes waited for every sweep](probes-waited-for-sweeps.md)
- [The simulation's liar lied after the storm](simulated-liar-outlasts-the-storm.md)
- [The simulation missed its planted "acknowledge before the write"](simulation-misses-early-acknowledgement.md)
- [The simulation appointed a mirror before its unanswered dismissal took effect](simulation-outruns-a-dismissal.md)
- [A test waited for exactly one copy, while two mirrors fetched](test-counts-a-second-mirrors-copy.md)
- [A test granted a whole share that had lost a file](test-grants-a-share-with-a-lost-file.md)
- [A test needs `share` to end within 2 s](test-outlasts-the-wait-for-a-version.md)
