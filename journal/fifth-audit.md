# The fifth audit

Since the [fourth audit](fourth-audit.md), capabilities can follow, reads can pass relays, followers answer queries, a new job has credit before it asks, and
8ec6474 made peers and the leader say less. The audit's mergers also failed but never lied. So the audit was extended, and that commit was read for holes.

The credit for a new job has since been [taken out](forecast.md#credit-for-a-new-job-built-and-taken-out).

**No run broke one of the five promises. Reading found a line that could starve, which is mended.**

## What is new, and how it is checked

| Promise | Load | Check of the record |
|---|---|---|
| A merger that lies costs only time | Three of four peers are replaced by liars, with a new leader every two seconds | Capabilities that live only then have no read refused. Each is charged exactly its replies, with nothing forfeited or left out |
| Promise 5 against a root that a follower has named | A second share gets new bytes about once a second, through every fault. Each round has followers, and a child that is plain, pooled or pinned | Each range matches the version that its file was opened in, also after later ones are published |
| Nothing from before the issue, or after a revocation or a pin | Readers also ask peers for the three versions on either side, without the client library | The first bytes of each reply, each opened root and each root in `tree` belong to a version that may have been the newest in that time |
| Never back a version | Files are opened anew about every eighth burst | No open is older than one that ended before it began |
| Credit in the entry that delegates | It goes only to a lone child, and the audit had always made two. Each round now starts a job just before its fault, and one round has the leader die as such jobs read | The old checks. `tree` showed 48 units out before the first read, in every run |
| A relay is trusted with nothing | No peer can be dialled, and each of two relays is killed or paused | The old checks, once 4 MiB have passed a relay |
| Followers answer queries | The holder asks for `tree` just after a receipt | It shows as revoked. No new capability is ever refused as unknown |
| `heard_all`, and parked lines that report less | Lies and cuts lose notices | The check of lies |

The liar is the product's own peer on a `Network` that spoils one sealed frame in 30, so the product has no hook. It records each appointment and each lie.
The round goes on until six kinds of lie have gone both ways, under leaders that counted merged batches. Members back off from seats that fail, and a new leader forgets that.

## Runs

Debug builds, up to three side by side on 32 cores with a load of 50 to 90. Each played 26 rounds. Seeds 63 and 66 have five grantors.

| Seed | Served | Receipts | Worst leak | Most without a majority | Liars appointed; lies | Reads among lies; longest, ms | Versions published; read | Took |
|---|---|---|---|---|---|---|---|---|
| 61 | 382,951 | 990 | 40 | 56 | 81; 112 | 133,777; 1,515 | 239; 70 | 5:28 |
| 62 | 332,171 | 938 | 48 | 56 | 18; 29 | 29,472; 110 | 188; 134 | 3:30 |
| 63 | 280,882 | 932 | 52 | 56 | 22; 42 | 18,656; 417 | 191; 97 | 3:34 |
| 65 | 322,437 | 967 | 52 | 56 | 52; 73 | 34,713; 418 | 207; 79 | 4:23 |
| 66 | 280,685 | 946 | 40 | 55 | 22; 34 | 16,672; 264 | 203; 64 | 4:25 |
| 68 | 332,649 | 938 | 49 | 55 | 18; 30 | 15,764; 1,331 | 184; 180 | 3:50 |
| 64 | 508,237 | 949 | 53 | 56 | 28; 53 | 90,320; 1,366 | 184; 179 | 3:13 |

Seed 61 ran on 3e1d23d with a few later commits, 62, 63, 65 and 66 on the commits just before 3000f0d, 68 on 269aada, and 64 on d8dbe38. The audit changed between them:

- **Seed 61 first failed the check of lies, which was wrong.** It counted eight reads of revoked capabilities, sent 9 s or more after the last liar's turn while a later round restarted the peers.
  It now judges reads that began among the lies, and the same record passes. The other runs passed every check on their first try.
- Seed 61 spent 50 s waiting for a misrouted batch, which needs two members at one merger. The liar now prefers that lie while it has two.
- Before seed 68, a refused reader kept its old version for too long, and so read few of them.

### With dispensers

Dispensers have since been [taken out](dispensers.md), so this variant of the audit was not committed. It ran two all through, and left out the four rounds of mergers.
Just before each round's own fault, up to both were killed, paused, stopped or cut off from the grantors.
At d8dbe38 both runs passed every check, each in 2:31 or less.

| Seed | Served | Receipts | Worst leak | Most without a majority | Units at dispensers, summed over 22 rounds |
|---|---|---|---|---|---|
| 67 | 291,540 | 736 | 45 | 63 | 20,121 |
| 69 | 217,186 | 736 | 41 | 52 | 20,968 |

**Their first runs, on a draft of dispensers, failed the check of promise 4**, with up to 396 reads of a leaf. The rounds were wrong: the cut-off peers still reached a dispenser, and it
reached the majority. With no majority anywhere, the most was 50. Those rounds then cut each dispenser off from the peers or from the grantors, and the draft passed both seeds too.

## It can fail

Each new check fails on a doctored record. Three bugs were also planted together, and played with seed 64.

| Planted bug | What the record showed |
|---|---|
| `heard_all` is always set | 120 failures of the check of lies, in two rounds |
| A follower may read versions from before its issue | **Nothing at first.** Then 8 wrong roots in four rounds |
| A revocation does not freeze the root while the share has other followers | **Nothing at first.** Then 11 wrong roots |

Every round ended by revoking all followers, and the ledger then forgets a share's old versions. Two followers now last the whole run.

## A parked line could starve

After a parked line gets units, a remainder of under 24 is kept from the next line until the leaf's next report. If the first line's peer is silent, only the second can send that.
A line that had asked for 64 needed 256 waiting reads to ask again. At 100 reads a second they time out first: **none of 364 reads was served, with 16 units free**, and a steady reader never got out.

Asking again for every read hid this, but not all of it. With that rule put back, a lone burst of 20 was still refused.

| Option | Verdict |
|---|---|
| Ask again for every read | Costs what 8ec6474 saved, and misses the lone burst |
| Ask again when a read times out | Refuses reads that had units. Not built |
| Hand out every remainder | [Grinds the window](backlogs.md) into single units |
| **Offer parked lines the remainder in the leader's tick of one second** | No new timer or message. Both stories in `backlogs.rs` serve every read, after a wait of up to a second |

Otherwise the fourfold rule cannot starve: the leader keeps the old request, any unit ends the parking, and a lost message makes the line report again.
One case is left, found by reading alone. A line that is told "parked" because its peer has 2,097,152 open is in no queue. It asks again only when its need grows fourfold, or no read waits.

## `heard_all`

No hole was found. The leader withholds a repeat only from a batch in which no line is in doubt, and every way to miss a grant puts its line in doubt:

| Lost | Found by |
|---|---|
| A notice | The next one's number. A run with a waiting read or an unconfirmed batch probes until there is one |
| The batch that was in doubt | The answer to a later batch, or the silence that makes the run renounce |
| A connection, a merger or a leader | Reporting every line again |
| An advance that the run could not take | The run itself, at once |

Lines are put in doubt before the same notice can mark their reports as logged, so none passes for settled. With the flag always set, three of the budget's stories fail too.

## The tests that changed with the code

| Test | As strict? |
|---|---|
| `silence.rs`, with a `release` | Yes. The assertions are the same. Without it the peer keeps spare units and sends no batch at that step. A renunciation without its claims still fails the test |
| `announced_reads_do_not_wait_and_leave_nothing_behind` | Stricter: exactly 2 batches and no unit left, for 3 and up to 11. Its last `release` now has nothing to give back |
| The sudden surge in `crowd.rs` | Stricter: one second to recover for four, and no refusal in it |
| The simulation's `replaced` | **No.** It was accepted for any capability that may be revoked, pinned ones too. **Tightened** to followers whose share has had a later version. 160 seeds pass |

## What a pass does not show

The [third audit's list](third-audit.md#what-a-pass-does-not-show) still holds, except for its one share. Beyond it: relays fail but do not lie, and no router is in the way.
Liars do not flood, and are not combined with other faults. How soon a follower hears of a version is not judged, and no version is pruned.
No bug was planted in dispensers, and none of their guests lied.

## After the last fix

The audit ran once for each of two new seeds on f763e09, as debug builds side by side on 32 cores with a load of 40 to 70. **Both passed all 13 checks**, in 26 rounds each. Seed 72 has five grantors.

| Seed | Served | Receipts | Worst leak | Most without a majority | Liars appointed; lies | Reads among lies; longest, ms | Versions published; read |
|---|---|---|---|---|---|---|---|
| 71 | 351,465 | 958 | 48 | 56 | 40; 55 | 50,101; 126 | 188; 179 |
| 72 | 335,129 | 945 | 48 | 53 | 22; 44 | 16,506; 186 | 187; 184 |

The tests and checks that changed since a8b4632 were then read again.

| Change | As strict? |
|---|---|
| `lies_cost_only_time` judges only reads that began among the lies | Yes, for what it claims. Its capabilities are revoked before that time ends, and their later reads still meet the bound on leaks. In seed 72 it left out 32 reads, all refused as revoked |
| The lab forbids mergers when it cuts peers off (841303d) | The check is the same, but **those scenarios no longer cover mergers**. See below |
| Three tests of the mount's dates for one (16082c1) | **Not for a plain mount**, where `make` is no longer tested and can miss a change. That is documented, with an upgrade step. With `--arrival-dates` they are stricter: dates go back, and a second `make` must have nothing to do. Times within one second are left to `a_mount_is_a_true_copy` |
| Followers stop cleanly before their log is altered (d32e697) | Stricter: it now asserts that the entry was stored |
| Tests wait for every thread of a paused process (dcd6b97) | Yes. No assertion or limit changed |
| The simulation's checker (0f9d28a) | Exactly: `testing/sim` is the same as before a835f98 |
| `entitled_served`, `refill_wait` and the rule for a void run | Their code is unchanged, and six scenarios now excuse no second after a fault. The new target `late_beyond_plain_pct` is milder than `late_or_refused_pct`, but took the place of no gate |

### Promise 4 among mergers

No round of the audit takes the majority away while mergers work. The simulation does, by stopping grantors. So three more rounds were played on real processes, three times each, with mergers at work just before the cut. They were not committed.

| Cut, for about 4 s | Seed | Most served to a leaf by the peers that were cut off |
|---|---|---|
| Every grantor from every other. Or a merger and another peer, perhaps with the leader, from all other peers and grantors | 73 | 56, and every check passed |
| The peers that are not mergers, from the grantors alone | 74 | 7,504, which the check of promise 4 reports |

The second repeats what the lab saw. The majority was at work and in reach through a merger: it acknowledged six revocations during those cuts, and no read that began after one was served under it.
**So promise 4 holds, where a majority that a peer reaches through a merger counts as reachable.** A firewall between a peer and the grantors does not stop that peer from serving.
