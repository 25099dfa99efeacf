# The seventh audit

Since release 0.5 the core has gained format 7, chains of roles, named requests, a new rule for `--vouch`, counted writes and free proofs of unchanged pages, and publishing and mirrors have new rules.
Someone who wrote none of that listed the promises again, and checked records of real processes under faults against them. The commit is 29f2d3b0.

**Outside the controls, no run undid a revocation, passed a receipt or a count, served without a majority beyond a window, or delivered a wrong byte. The worst leak was 48 of the 64 allowed.**
But the fault audit failed one of its 21 checks, and 10 of the checker's 22 runs failed one or more of theirs, two of them a check of charges. [What failed](#what-failed) has each.

Every build was optimised, without link-time optimisation. Other work kept the 32 cores busy, so **the 200 ms of promise 4 were not judged**.

## What is promised

The brief's five promises are those of [the manual](../docs/promises.md), unchanged: a revocation is never undone, at most 64 operations a leaf follow it, no count is passed,
a read with no unit is refused without a majority and refilled within 200 ms with one, and every byte matches. These differ from the last independent list, which was made for release 0.4:

| Promise | Then | Now | Checked here |
|---|---|---|---|
| The five | For reads | Also for writes. A `put` that exits with 0 is synced and published, and no part of a file shows | By a new script |
| What costs a unit | Every page of a listing | Not the proof that a page is unchanged, which a peer may go on giving after a revocation. This is milder than the strictest reading of the brief | No, but see below |
| A failed request | Costs nothing | A reply that is lost in a reset is charged. A failed `top-up` may take effect, and a failed `grant` is live until the home's next command | That each takes effect at most once |
| `--vouch` | Takes the operator's word | Counts only once the last witness is gone, or with `--witness-gone` | Only as a control |
| `remove` | Ends what a device holds or granted | Also every role that rested only on it, at any depth, and its top-ups and added leaves | Only the old part |
| `share` | Never writes to the folder, and refuses to undo another owner's change | Writes `.countdown`, and publishes only what the folder has changed | With one owner |
| After a restore | A share is granted once it is published again | The same, but `serve` no longer counts as that | Yes |
| Mirrors | Get the newest version first | Also fetch every version that a live capability names | No |
| An on-demand mirror | At most 16 unpaid fetches for a capability | Unpaid pieces take no room in its cache | No |
| Older programs | Refused before wire 5 | Refused before wire 7 | No |

## The checker, and what had to change in it

The second checker is kept outside the repository. It runs grantors, eight peers and relays in network namespaces, records every call and reply, and shares no code with the fault audit.

- Its patch of planted bugs needed three edits: `drop-sweep` moved to `begin_epoch_of`, and two places lost `self.added`.
- Its `vouch` control passes `--vouch --witness-gone`.
- It runs `share` after its restore, as the manual now says. The first three controls lacked that, and so also failed `restore`.
- `.countdown` needed no change, and the recorder compiled as it was. But the recorder should have left out free proofs: see below.
- A new script plays writes. No check was changed.

Its self-test caught 80 of 80 doctored records. The controls ran on 82df956e, at loads of 280 to 400:

| Control | Seed | Must fail | Did |
|---|---|---|---|
| `--vouch` for an old disk | 9200 | `revocation_stays` | 23 times |
| `free-credit` | 9201 | `served_figure`, `count_bound` | 13 and 3 times |
| `drop-sweep` | 9202 | `revocation_stays` | 107 times |
| `no-freeze` | 9207 | `root_freezes`, `versions_named` | 260 and 237 times |
| `no-forfeit` | 9208 | `served_figure` | 12 times |
| `rest-forever` | 9210 | `resting_returns`, `not_stranded` | 28 and 11 times |
| `no-seal` | 9209; 9216; 9217 | `count_bound` | **Never**; 4 times; once |

So one run can miss a planted bug. The run that did had five grantors, and the other two had three.

## The fault audit

| Seed | Rounds | Faults | Served | Receipts | Worst leak | Result |
|---|---|---|---|---|---|---|
| 7151 | All 35, at a load of about 200 | 339 | 424,770 | 1,302 | 48 | **Failed** `lies_cost_only_time` once, and passed the other 20 |
| 7152 | `mergers_lie` 12 times, to trace that | 325 | 422,841 | 544 | 2 | Passed |

## The checker's runs

Load is the average at the end of the faults, and idle is the share of all cores' time during the run.

On 29f2d3b0, 22 runs of 21 profiles had 847 faults, 4,969,678 served reads and 4,400 receipts. Each ended with a restore. At most 48 reads of a leaf were served without a majority.
A leak is a read that was sent after the acknowledgment and served. With replies that may already have been on their way, the most was 100, as in release 0.5.

| Seed | Profile | Seconds | Grantors | Load | Idle | Faults | Served | Receipts | Worst leak | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|
| 9300 | `whole` | 60 | 3 | 175 | 2% | 27 | 182,771 | 175 | 18 | `refill_200ms` |
| 9301 | `replace` | 50 | 3 | 204 | 0% | 42 | 199,863 | 112 | 1 | None |
| 9302 | `sweeps` | 40 | 3 | 293 | 0% | 19 | 185,165 | 140 | 22 | None |
| 9303 | `credit` | 50 | 3 | 188 | 0% | 54 | 248,981 | 222 | 39 | None |
| 9304 | `clocks` | 50 | 3 | 112 | 0% | 38 | 204,760 | 166 | 38 | None |
| 9305 | `relays` | 50 | 3 | 83 | 0% | 18 | 174,240 | 260 | 15 | None |
| 9306 | `freeze` | 40 | 3 | 67 | 47% | 40 | 300,505 | 245 | 37 | `served_figure` |
| 9307 | `flaky` | 50 | 3 | 74 | 18% | 24 | 256,972 | 257 | 22 | None |
| 9310 | `on-demand` | 50 | 3 | 162 | 2% | 19 | 143,577 | 156 | 45 | `refill_200ms` |
| 9311 | `old-home` | 50 | 3 | 200 | 0% | 42 | 223,660 | 185 | 3 | None |
| 9312 | `power`, slow disks | 40 | 3 | 293 | 0% | 18 | 186,246 | 109 | 0 | `refill_200ms` |
| 9313 | `mergers` | 50 | 3 | 188 | 0% | 49 | 324,351 | 236 | 31 | None |
| 9314 | `replace-credit`, a full log | 50 | 3 | 110 | 0% | 41 | 198,399 | 148 | 48 | `no_stall`, `refill_200ms`, `calm_refusal` |
| 9315 | `dismiss` | 50 | 5 | 115 | 0% | 32 | 201,129 | 247 | 3 | None |
| 9316 | `peer-disks` | 50 | 3 | 54 | 53% | 65 | 140,425 | 159 | 42 | None |
| 9317 | `lagging` | 45 | 3 | 74 | 9% | 24 | 272,340 | 249 | 2 | `served_figure`, `no_stall` |
| 9320 | `follow` | 50 | 5 | 166 | 2% | 30 | 172,829 | 163 | 11 | `no_stall`, `refill_200ms`, `followers_served` |
| 9321 | `resting` | 50 | 5 | 199 | 0% | 49 | 214,626 | 197 | 44 | `refill_200ms` |
| 9323 | `all-new` | 50 | 5 | 162 | 0% | 67 | 357,797 | 288 | 42 | `calls_end` |
| 9324 | `whole`, followers and mergers | 60 | 3 | 107 | 0% | 66 | 373,466 | 329 | 43 | `refill_200ms`, `no_stall`, `followers_served` |
| 9325 | `members` | 50 | 3 | 99 | 14% | 23 | 203,756 | 166 | 0 | None |
| 9326 | `links` | 50 | 3 | 33 | 52% | 60 | 203,820 | 191 | 37 | None |

Twelve earlier runs used 82df956e with the planted bugs switched off. They had 491 faults, 2,423,037 served reads and 1,993 receipts.

| Seed | Profile | Seconds | Grantors | Load | Idle | Faults | Served | Receipts | Worst leak | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|
| 9205 | `follow` | 40 | 3 | 353 | 0% | 29 | 172,805 | 122 | 3 | `refill_200ms`, `followers_served` |
| 9206 | `liar` | 50 | 5 | 366 | 0% | 61 | 148,697 | 182 | 39 | None |
| 9212 | `sweeps`, slow | 40 | 5 | 360 | 0% | 25 | 241,717 | 135 | 27 | `refill_200ms` |
| 9213 | `on-demand` | 50 | 3 | 376 | 0% | 45 | 235,296 | 254 | 46 | None |
| 9214 | `whole` | 60 | 3 | 300 | 0% | 69 | 252,902 | 249 | 48 | None |
| 9215 | `old-home` | 50 | 5 | 406 | 0% | 42 | 242,646 | 203 | 1 | None |
| 9218 | `replace` | 50 | 5 | 278 | 0% | 51 | 167,948 | 111 | 18 | `refill_200ms` |
| 9219 | `power`, slow disks | 40 | 5 | 261 | 0% | 18 | 147,927 | 72 | 0 | `refill_200ms` |
| 9220 | `resting` | 50 | 5 | 271 | 0% | 25 | 210,655 | 148 | 46 | `refill_200ms` |
| 9221 | `everything`, a full log | 50 | 3 | 202 | 0% | 45 | 200,060 | 140 | 43 | `refill_200ms` |
| 9222 | `peer-disks` | 50 | 5 | 200 | 0% | 63 | 207,911 | 203 | 41 | None |
| 9223 | `all-new` | 50 | 3 | 203 | 0% | 18 | 194,473 | 174 | 31 | `refill_200ms`, `no_stall`, `followers_served` |

## Writes

Four jobs `put` folders of 81 or 301 files, while the receiver, its mirror and the grantors are killed, paused or cut off. Some jobs have too small a count. Others are revoked in mid-run, half of them with the receiver cut off.
The script checks that a `put` which succeeded is whole in the folder and in the last version, that no other bytes show, that what landed fits the count, and that no more names land after a revocation than its receipt says.

| Seed | Commit | Load | Faults | Files | Whole jobs | Short counts | Revoked in mid-run | Most names after a receipt | Result |
|---|---|---|---|---|---|---|---|---|---|
| 9204 | 82df956e | 353 | 13 | 3,163 | 24 | 10 | 21 | 27 | Passed |
| 9211 | 82df956e | 318 | 37 | 8,293 | 57 | 31 | 68 | 5 | Passed |
| 9322 | 29f2d3b0 | 264 | 37 | 9,053 | 80 | 29 | 70 | 31 | Passed |
| 9327 | 29f2d3b0 | 78 | 25 | 7,652 | 60 | 24 | 53 | 8 | Passed |

Seed 9203 broke on a mistake in the script. The script has no planted bug as a control, and it lists the folder just after the receipt, so its leak is a lower bound.

## The main job

`scenarios/studio.toml` ran once, beside compilers, at a load of 100 with no idle core. The lab called it **void**, as its own generator ran 770 ms late at p99. It was not repeated here.

| Checks | Result |
|---|---|
| `revocation_stays`, `leak_bound`, `count_bound`, `bytes_match`, `scope_holds`, `not_stranded` | Passed: 572,877 ranges matched, and 81 revoked leaves leaked nothing |
| `revoke_acks`, `no_reuse`, `refuse_without_majority` | Passed, but not exercised |
| `refill_wait` | Void: 208.9 ms at p99 |
| `entitled_served` | Void: 82,452 of 469,353 entitled reads were missed |

## What failed

None of these is mended, and none has an expected failure yet.

**An on-demand mirror refused one read too soon** (fault audit, 7151). The read could ask only that mirror, which said "not here" after 98 ms while its sources ran. The check allows that only after a second.
Those mirrors served 9,572 other reads of the round's capabilities, and the repeats had no such refusal in 108,668. A reader that may choose goes to a full copy. The cause is not known.
The best guess is that the cache of 1 MiB lost one of the read's pieces each time that it waited for a unit, until `MAX_FETCHES` ran out: other misses took 15 to 40 ms each.
Or it had joined the fetch of a capability that was revoked in those same milliseconds.

**Five following leaves got more good replies than they were charged for** (`served_figure`, 9306 and 9317): 1, 3, 3, 9 and 14 more, of 4,675 to 9,534 each. Their counts were far from used up.
These are most likely the free proofs, which the recorder still counts as served. In all five the charge exceeds, by 19 to 38, the operations that delivered files' bytes, so the excess can lie wholly in listings.
That record does not hold a request's kind. So the author of the free proofs repeated both seeds on the same program, with a recorder that the auditor had changed to tell them apart, at a load of about 240.
`served_figure` held in both. `lagging` had 12 free proofs, under three leaves. Counted as served, they fail that check by exactly 2, 3 and 7, which are those leaves' proofs. `freeze` had none that time, so it shows nothing.
Both repeats failed checks of waits, and `lagging` again had followers that waited about 9 s.

**A grantor that recovers can stop a group of two for 3 s** (9314). Amid a replacement, one of the two members came back with an old disk 0.2 s after it was killed. It asked the leader to commit an entry,
which that could not do without it, and waited out `BARRIER_LIMIT`. Nothing committed for 3.4 s, and 157 reads were refused over 2 s after the last fault. By its code, release 0.5 has the same wait. A leader that steps down could answer at once.

**Reads that follow a share waited up to 10.1 s.** In 9323 the publisher was dead for 9 s, and eight reads passed the limit of 10 s while mirrors said that they were fetching. In 9317 up to four mirrors' links to the publisher were cut at once,
and three leaves waited about 9 s. Seeds 9320, 9324 and 9223 had waits of 3.1 to 5.0 s. The [known issues](../docs/known-issues.md) say 4 s, and the same checker saw 11.9 s in release 0.5. The waits of 9317 were not traced, nor compared with 0.5.

`refill_200ms` and `followers_served` count late reads in calm spells. They failed only in runs with at most 2% of the cores idle, and show nothing either way.

## Not covered

- Waits on idle cores, and separate machines.
- Changes after 29f2d3b0. By the end of the runs only the receiver's code had changed, in how it treats a lost log.
- Chains of roles, debts, `revoke --request`, several owners that publish, `prepare-move`, and an upgrade, under faults.
- What a free proof shows, and how many follow a revocation.
- For writes: power loss, full disks, several receivers, `--overwrite`, delegation, and old disks at the grantors.
- The lying mirror and slow sweeps ran only on 82df956e. The profiles `long`, `outage`, `grudge`, `nap` and `relay-restart` did not run.
- Delay on links, NAT, reboots of peers, and faults during a restore, as before.
