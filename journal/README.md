# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures here are as measured at the time. The current ones are in [docs/performance.md](../docs/performance.md).
An entry marked † was partly replaced, and says at its top by what.
Older entries call a leaf's depots its *homes*, a reader's stakes its *allowance*, and the floors of late commands *fences*. [The house](the-house.md) has the table.

| Area | Entries |
|---|---|
| Start here | [The ten entries to read first](../CONTRIBUTING.md#read-first), [prior art, and where we depart](prior-art.md), [the baseline](baseline.md), [a shorter manual](a-shorter-manual.md), what was moved out of it on [reading](moved-from-the-manual-of-reading.md) and on [publishing](moved-from-the-manual-of-publishing.md) |
| Rules since 0.8 | [Format 10](format-10.md), [what a log reaches must load](what-a-log-reaches-must-load.md), [taking previews out](taking-previews-out.md), [deleting needs proof](deleting-needs-proof.md), [asking for a copy](asking-for-a-copy.md), [a time names one version](a-time-names-one-version.md), [one way to the disk](one-way-to-the-disk.md), [deliveries replace only published bytes](deliveries-replace-published-bytes.md), [they read a disk as `share` does](deliveries-read-a-disk-as-share-does.md), [submitted work stays until it is mirrored](submitted-work-stays-until-mirrored.md), [each part for itself](each-part-for-itself.md), [what an upload proves](what-an-upload-proves.md), [waits that hold up one share](waits-that-hold-up-one-share.md) |
| Testers since 0.8 | [The core, the clients and the operator's tools](testers-after-0-8.md), [a second reading of changed tests](second-reading-after-0-8.md) |
| The main job since 0.7 | [Where the time goes, at full size](where-the-time-goes.md), [timed against 0.7](starts-load-and-sites-timed.md), [stamps on reads](stamps-on-reads.md), [credit at birth](credit-at-birth.md), [admission](admission.md), [sick disks](sick-disks.md), [sites](sites.md), [long links](sites-long-links.md), [routes through a neighbour](routes-through-a-neighbour.md), [one cache for a device](one-cache-for-a-device.md), [reads that go on](reads-that-go-on.md), [a private view](a-private-view.md), [dates in tables](dates-in-tables.md), [a mirror's first copy](a-mirrors-first-copy.md), [a lab that can judge overload](a-lab-that-can-judge-overload.md), [the changed tests, read again](second-reading-of-starts-and-load.md) |
| Its second pass | [Timed against 0.7](second-pass-timed.md), [pacing a crowd](pacing-a-crowd.md), [overlapping syncs](overlapping-syncs.md), [the hops of a start](hops-of-a-start.md), [checks of credit](checks-of-credit.md), [copies beside reads](copies-beside-reads.md), [several windows](several-windows.md), [an orderly stop](an-orderly-stop.md), [one packet each way](one-packet-each-way.md), [faults among windows and previews](faults-among-windows-and-previews.md), [its changed tests, read again](second-reading-of-size-and-history.md), [two failures in a crowded run](two-failures-in-a-crowded-run.md), [tools beside their floor](tools-beside-their-floor.md) |
| Its third pass | [A swamped reader](a-swamped-reader.md), [what each of the scheduler's rules is worth](what-each-rule-is-worth.md), [the tools, timed again](tools-of-this-release.md), [a folder that is behind](a-folder-that-is-behind.md), [the timers that came after 0.7](timers-since-0.7.md), and its testers: [absence](absence-second-reading.md), [editing](a-second-week-of-editing.md), [a node and commands](testing-a-node-and-waiting-commands.md), [a newcomer](a-newcomers-trial.md) |
| Editing and upgrades | [Exact bases](exact-bases.md), [folders in a delivery](folders-in-a-delivery.md), [`log` and `diff`](log-and-diff.md), [tags and reverts](tags-and-reverts.md), [a week of editing](a-week-of-editing.md), [upload links](upload-links.md), [trying upgrades and uploads](trying-upgrades-and-uploads.md), [edit capabilities](edit-capabilities.md), [a share's name](a-shares-name.md), [submitting](submitting.md), [rolling upgrades](rolling-upgrades.md), [the lines between crates](the-house.md) |
| Rules since 0.7 | [A sole voter waits](a-sole-voter-waits.md), [whole deliveries](whole-deliveries.md), [a put sends only edits](a-put-sends-only-edits.md), [a Python batch is a folder](a-batch-is-a-folder.md), [a job states its deletions](a-job-states-its-deletions.md), [a mirror with no tree](mirror-without-a-tree.md), [taking up later versions](taking-up-later-versions.md), [a frame is a file](a-frame-is-a-file.md), [WebDAV for rclone](webdav-for-rclone.md), [proving absence](proving-absence.md), [a home that hangs](a-home-that-hangs.md), [the bugs with no fix](bugs-with-no-fix.md), [what it all cost](what-trust-cost.md) |
| Testers since 0.7 | [Deliveries](trying-whole-deliveries.md), [their writers](testing-the-writers-side.md), [a job's deletions](testing-a-jobs-deletions.md), [mirrors](mirrors-under-test.md), [restores and the sole voter](testing-the-take-up.md), [frames and absence](testing-frames-and-absence.md), [WebDAV and the page](testing-the-portals-webdav.md), [homes that stall](testing-homes-that-stall.md), [a second reading of changed tests](second-reading-of-trust.md) |
| The ledger | [Refill protocol](refill-protocol.md), [parking and recall](parking.md) †, [backlogs](backlogs.md), [distant peers](distant-peers.md), [retried commands](request-dedup.md), [who may renew](renew.md), [audit trail](audit-trail.md), [layout in memory](ledger-layout.md), [its split into crates](splitting-the-ledger.md), [large commands and memory](large-commands.md), [large commands that meet](large-commands-together.md), [a bound on the work of every request](bounded-work.md), [format 6](format-6.md), [format 7](format-7.md), [forgetting removed devices](forgetting-devices.md) |
| Refills today | [Tracing a refill](tracing-a-refill.md), [amounts in the log](amounts-in-the-log.md), [advances](advances.md), [checking them](checking-advances.md), [simulating them](simulating-advances.md), [the leader's cost](leader-cost.md), [its queue of batches](batch-queue.md) †, [the gap and mergers](mergers.md) †, [one interval](one-interval.md), [forecasting their waits](forecast.md), [units that rest at one peer](resting-units.md) †, [the link to the leader](link-to-the-leader.md) †, [why vouchers went](why-vouchers-went.md), [silent peers](silent-peers.md), [credit and keys](credit-and-keys.md), [mutation](mutation.md) |
| Reserves and checks | [A fleet on a paused clock](a-fleet-on-a-paused-clock.md) †, [In the ledger](reserves-in-the-ledger.md), [at the peer](checks-at-the-peer.md), [at the grantor](checks-at-the-grantor.md), [their packets](packets-of-checks.md), [units at several homes](units-at-several-homes.md), [waits for units](waits-for-units.md) |
| Wrong answers mended | [Changing members](changing-members.md), [a lost member](lost-member.md), [grantors that move](moving-grantors.md), [a relay that rings without pause](ringing.md), [proof of death](proof-of-death.md), [digests](ledger-digest.md), [migration](format-migration.md), [replay from the log alone](replay-from-the-log-alone.md), [owners and removal](owners-and-removal.md), [look-alike names](look-alike-names.md), [dates and damage](dates-and-damage.md) † |
| The grantors | [Old grantors](old-grantors.md) †, [members that fall behind](members-that-fall-behind.md), [joins in their own lane](joins-in-their-own-lane.md), [a new job's first read](a-new-jobs-first-read.md), [Recovery](replica-recovery.md), [failover](failover.md), [every second of one](every-second-of-a-failover.md), [stalls that were left](stalls-that-were-left.md), [elections at a distance](elections-at-a-distance.md), [a leader and a peer that fall together](a-leader-and-a-peer.md), [three rare hangs](three-hangs.md), [the log](log-store.md), [speed](grantor-speed.md) †, [queries](queries.md), [a crowd at the door](crowd-at-the-door.md), [steady in a crowd](steady-in-a-crowd.md), [keeping devices off the leader](off-the-leader.md) †, [one rule for the link](one-rule-for-the-link.md), [restoring](restoring.md), [what a restore may not lose](restores.md), [starts and moved homes](starts.md) †, [vouching](vouching.md), [confirming a restore](confirming-a-restore.md), [silence is not news](silence-is-not-news.md) |
| Trade-offs built both ways | [Window policy](window-policy.md) †, [serving](serving.md), [its speed](serving-speed.md), [the cost of a read](cost-of-a-read.md), [toward the roofline](toward-the-roofline.md), [threading](threading.md), [block size](block-size.md) |
| The network | [Reaching laptops](reaching-laptops.md), [links that are slow, but alive](slow-but-alive.md) |
| Access | [Teams](teams.md), [links for a browser](links-for-a-browser.md) †, [crowds and seeks](crowds-and-seeks.md), [Access that outlived its end](access-ends.md), [misbehaving members](misbehaving-members.md), [what is left out, and reverts](what-is-left-out.md), [revocations and renewals](revocation-follows-renewals.md), [what ends with a role](what-ends-with-a-role.md) †, [chains of roles](chains-of-roles.md), [naming a request](naming-a-request.md), [looking up revoked paths](looking-up-revoked-paths.md), [the core's known limits](limits-of-the-core.md), [excludes in doubt](doubtful-excludes.md), [withheld paths](withheld-paths.md) |
| Publishing and writes | [A folder's record](a-folders-record.md), [its oracle](testing-a-folders-record.md), [emptied folders and old copies](emptied-folders-and-old-copies.md), [keeping withdrawals](keeping-withdrawals.md) †, [withdrawals go with versions](withdrawals-go-with-versions.md), [a lease or a rest](rest-or-lease.md), [counted writes](counted-writes.md), [quicker puts](quicker-puts.md), [publishing deliveries](publishing-deliveries.md), [a job in one command](running-a-job.md) |
| Content | [Changed pieces](changed-pieces.md), [The salted folder tree](folder-tree.md) †, [the library on disk](library-layout.md) †, [true copies and cheap versions](true-copies.md), [mirrors](mirrors.md), [mirrors that fetch what they lack](on-demand-mirrors.md), [finished files and the watch](finished-files.md) †, [pruning](pruning.md), [busy and large mirrors](busy-mirrors.md), [what ends an on-demand mirror](ending-on-demand-mirrors.md), [a farm behind a laptop](thin-publishers.md) †, [what a mirror tells a reader about a miss](stalled-mirrors.md), [filling mirrors](filling-mirrors.md), [a version whose publisher is off](offering-a-manifest.md), [how long a version stays](keeping-versions.md), [following](following.md), [its mount, copy and mirror](living-copies.md) †, [one version for each reader](one-version.md), [a copy and its user's work](own-work.md), [frame notations](frame-notations.md), [cold reads](cold-reads.md), [opening without a thread](opening-without-a-thread.md), [where a lease is believed](believing-a-lease.md) †, [one gate for deletion](one-gate-for-deletion.md), [a mirror's own store](a-mirrors-own-store.md), [its earlier versions](earlier-versions.md) †, [the versions that it wants](wanted-versions.md), [mirrors of a farm](mirrors-of-a-farm.md), [a store by hash](a-store-by-hash.md), [unpaid pieces](unpaid-pieces.md), [free proofs](free-proofs.md), [folders in memory](loaded-folders.md), [whose file it is](whose-file-it-is.md), [whose folder it is](whose-folder-it-is.md) |
| The client | [Keeping homes](keeping-homes.md), [one allowance for a device](one-allowance-for-a-device.md), [One scheduler](one-scheduler.md), [one pipeline](one-pipeline.md), [leaving a peer](leaving-a-peer.md) †, [one read path](one-read-path.md), [reads that wait](waiting-reads.md), [refusals and stalls that had no script](refusals-and-stalls-left.md), [moving between peers](moving-between-peers.md), [small files](small-files.md), [batching](client-batching.md), [short reads behind long ones](short-behind-long.md), [downloads](downloads.md), [failed syncs](failed-syncs.md), [a shared disk](shared-disk.md), [timing every command](timing-every-command.md), [evidence for a refusal](evidence-for-a-refusal.md) |
| Tools | [What limits each](what-limits-the-tools.md), [uneven frames and wake-ups](starts-and-wake-ups.md), [Gateway and ffmpeg](gateway-and-ffmpeg.md) †, [look-ups in the mount](mount-look-ups.md), [its round trips to the kernel](mount-round-trips.md), [scattered reads and page faults](scattered-reads.md), [Python files](python-files.md), [refusals that tools hide](hidden-refusals.md) †, [refusals in sequences](refusals-in-sequences.md), [one version for each call in Python](one-version-for-a-call.md), [fsspec's caching layers](python-layers.md), [the leads on readers](leads-of-the-readers.md), [output and outcomes](outputs.md) |
| Checking | [The tenth audit](tenth-audit.md), [the ninth](ninth-audit.md), [writes under faults](writes-under-faults.md), [Simulation](simulation.md), [models and fuzzing](models.md) †, [changes of members and liars](simulating-changes-and-liars.md), [mergers that fail and lie](checking-mergers.md), [layers and crates](layers-and-crates.md), [counting every second](counting-every-second.md), [the checker](checker.md), [the lab's processes](lab-processes.md), [its load generator](load-generator.md), [costly runs](costly-runs.md), [a quicker CI](quicker-ci.md), [planted bugs in CI](planted-bugs-in-ci.md), starved tests of [mirrors](starved-mirror-tests.md) and of [grantors](two-starved-tests.md) |
| Prototypes | [Several homes](trials-of-homes.md), [standing lines](trials-of-standing-lines.md), [overload](trials-of-overload.md), [the reader](trials-at-the-reader.md), [what a revocation waits for in a crowd](what-a-revocation-waits-for.md), [what a cold start asks of the grantors](frames-of-a-cold-start.md) |
| Runs | [The full size](the-full-size.md), [failures on 214 machines](failures-on-214-machines.md), [seven million jobs](seven-million-jobs.md), [a reader that falls behind is slow, and not refused](starved-readers.md), [First scenario runs](first-scenario-runs.md), [fault scenarios](fault-scenarios.md), [scale](scale.md) †, [first audit](final-audit.md), [second audit](second-audit.md) †, [third audit](third-audit.md), [fourth audit](fourth-audit.md), [fifth audit](fifth-audit.md), [sixth audit](sixth-audit.md), [seventh audit](seventh-audit.md), [eighth audit](eighth-audit.md), [faults on twenty machines](faults-on-twenty-machines.md), [timing advances](timing-advances.md), [the ladder](ladder.md), [the brief's load](the-briefs-load.md), [bringing the bytes to the units](bytes-to-the-units.md), [timing mergers](timing-mergers.md), [the testers after release 0.4](testers-of-the-last-round.md), [a second reading of changed tests](second-reading.md), [eased checks and unexplained failures](eased-and-unexplained.md), [what the fixes cost](what-the-fixes-cost.md), [the manual's caveats](caveats-of-the-manual.md), [runs on idle cores](runs-on-idle-cores.md), [homes and lines on 213 machines](homes-and-lines-on-213-machines.md) |
| Trying new rules | [The store](trying-the-store.md), [teams and links](trying-people.md), [Publishing](trying-publishing.md), [emptied folders](trying-emptied-folders.md), [mirrors](trying-mirrors.md), [access](trying-access.md), [readers](testing-readers.md), [the pipeline](trying-the-reader.md), [writes](trying-writes.md), [the upgrade](trying-the-upgrade.md), [the last rules of 0.6](trying-the-last-rules.md), [what the new rules cost](what-the-new-rules-cost.md) |
| Rules since 0.6 | [A folder's disks and users](a-folders-disks-and-users.md), [A folder's turn](a-folders-turn.md), [`run` needs proof that a job ended by itself](a-job-that-ended-by-itself.md), [A loan works only once its issuer has the id](confirming-a-loan.md), [No witness of an earlier release is believed](distrusting-old-witnesses.md), [Whether a folder was emptied goes by facts](emptied-by-facts.md), [Time never outweighs a sign of a writer](evidence-of-a-writer.md), [Readers make no hard links](no-hard-links-in-copies.md), [No publication goes round the three-way rule](no-way-round-the-rule.md), [One list of rights for a restore and its dry run](one-list-of-rights.md), [One record of what was sent](one-record-of-what-was-sent.md), [One place says whether a leaf is live](one-word-on-a-leaf.md), [One budget for the portal's memory](portals-memory.md), [An ending works out its reach once](reach-of-an-ending.md), [Renewing an allowance through the log](renewing-through-the-log.md), [A second reading of the tests that changed after release 0.6](second-reading-after-0-6.md), [What each pass of testers found after release 0.6](testers-after-0-6.md), [Delivering only what a Python program meant](what-a-program-meant.md), [What a wait confirms, and who must confirm it](what-a-wait-confirms.md), [Commands that arrive late](commands-that-arrive-late.md), [What an emptied folder deletes, chosen by harm](emptied-by-harm.md), [Going on after a restore](going-on-after-a-restore.md), [Putting eased limits back](limits-put-back.md), [One lifetime for long-running commands, and what counts as idle](one-lifetime.md), [Outlasting a version](outlasting-a-version.md), [Telling the players of a playlist apart](players-of-playlists.md), [A successor inherits a part of its window](taking-a-members-place.md), [The page shows the present state](the-pages-state.md), [Time on a crowded path](time-on-a-crowded-path.md), [A copy that nobody asked for leaves room](unasked-copies.md), [One rule says which units may yet return to a count](units-that-may-return.md), [What a delivery may cost](what-a-delivery-may-cost.md), [What a pass pays for](what-a-pass-pays-for.md), [What the ledger may count as a copy](what-counts-as-a-copy.md), [What a `delivered` row counts](what-was-delivered.md), [A second reading of the tests that changed with the other kinds of bug](second-reading-of-the-other-kinds.md), [Which group a store outside its home obeys](stores-outside-a-home.md) |
| Leads and testers since 0.6 | [Where a loss may be a slip, `share` asks](emptied-folders-ask.md), [The leads on access and the ledger](leads-of-access.md), [Leads on deliveries](leads-of-deliveries.md), [Leads of mirrors](leads-of-mirrors.md), [Leads about `share`](leads-of-publishing.md), [Leads on reading](leads-of-reading.md), [Leads on waits and overload](leads-of-serve.md), [Leads on restores, prunes and full mirrors](leads-of-the-operators-tools.md), [A second reading of the tests that changed with the leads](second-reading-of-the-leads.md), [An independent test of the fixes to access and reading](tester-of-access-and-reading-fixes.md), [An independent tester of the clients and connectors](tester-of-clients.md), [An independent tester of the core, at cfd53881](tester-of-core.md), [A test of the fixes to emptied folders, transactions and the receiver](tester-of-publishing-and-delivery-fixes.md), [An independent tester of the operator's tools](tester-of-the-operators-tools.md), [Eased tests, stated limits and the core's last leads](tests-made-strict.md), [Whose transaction it is](whose-transaction-it-is.md), [A test of the late fixes](tester-of-the-late-fixes.md), [A last test of the core, at 655e7811](last-test-of-core.md), [The last test of the clients and connectors](last-test-of-clients.md), [The last test of the operator's tools](last-test-of-the-operators-tools.md), [The last test of the fixes to rclone, `get`, `run` and Python](last-test-of-rclone-get-and-python-fixes.md), [The last test of the fixes to links, restores and grantors](last-test-of-link-and-restore-fixes.md), [The last test of the fixes to `share`, flushes and held windows](last-test-of-share-flush-and-window-fixes.md), [The last eased tests, and two loads that had no test](tests-that-stay-eased.md), [The manual against its promises](the-manual-against-its-promises.md), [Last test of the last fixes](last-test-of-the-last-fixes.md), [A second reading of the tests that changed with the last fixes](second-reading-of-the-last-fixes.md) |
| Bugs | [One file for each bug](bugs/README.md) found since release 0.4: who found it, how it showed, its cause, its fix and its test |
| Replaced | [What a publication may change](bases.md), [one score for choosing a peer](choosing-a-peer.md), [the mount's read-ahead](mount-read-ahead.md), [paying for misses](paying-for-misses.md), [Dispensers](dispensers.md), [Units that follow their reader](units-follow-the-reader.md), [every refill in the log](refill-path.md), [intake](intake.md), [order of batches](intake-order.md), [early commit](early-commit.md), [pacing](pacing.md), [its check](pacing-check.md), [performance](performance-before-advances.md) and [scale](scale-before-advances.md) before advances, [performance](performance-before-on-demand.md) and [scale](scale-before-on-demand.md) before on-demand mirrors, [performance](performance-before-one-pipeline.md) before one pipeline |
