# Testing a node's tools, and commands that wait

An independent tester tried the late changes to [the mount and the gateway](tools-beside-their-floor.md), the purge of [the device's cache](one-cache-for-a-device.md), [private views](a-private-view.md), and commands that wait while the log grows. All ran as real processes, on four cores of a machine at a load of about 200. Each row is one run unless it says otherwise.

**No byte was wrong, stale or uncounted, and none came over 1.1 s after a revocation.** One expected failure had been removed too soon.

## Readers

| Trial | Result |
|---|---|
| Two following mounts and a gateway share a cache, in two runs of 100 s, one of them under a team's grant. Files stay open across 301 versions. Grantors and peers are killed or paused, and the cache is deleted or spoiled | 28,529 whole files were each of one version. None was over 2 s stale outside a fault. The gateway failed 9 requests, all beside a fault |
| Then they idle for 20 s with open files, and are revoked | The last byte came after 0.26 and 0.11 s, and the cache was empty |
| Counts of 1, 2, 5 and 9 beside a full cache | Exactly that many blocks |
| A revoked mount, or a narrower one, beside a full cache | EACCES, and ENOENT |
| An idle team member is revoked, in three runs of four beside a paused grantor | The mount refused within 0.8 s, and the gateway within 1.1 |
| An idle member's leaf is renewed | The next read took 10 ms |
| A watch publishes after 17 idle seconds, beside each paused grantor | The mount and Python had it within 0.31 s, as before the change |
| A mount is killed, and a private job ends | Their blocks and the purging processes were gone after 541 s |
| Twelve private jobs. Some delete, rename or change an input, lose a helper, or are revoked or exhausted | Only the three clean ones delivered. `touch` of an input counts as a change, by design |

A mount's bound on names in a small container was read but not run. So was the listing that waits for the grantors.

## Commands

Five kinds of command ran at once beside each fault, with the code before the change and after it. A hung disk is a sync that does not return.

| Grantors | Before | After | A revocation by a library client that has idled for 20 s or more |
|---|---|---|---|
| All well | Under 0.1 s | The same | 3 ms |
| One disk hangs | Under 0.1 s | The same | 2 ms |
| One is paused | 0.1 s | The same | 80 to 117 ms |
| One is killed | | | 2 ms |
| Two or three are hung, paused or killed, in nine ways | Exit 6 after 6.0 to 6.1 s | 6.0 to 6.7 s | Refused after 6.0 to 6.2 s, in three ways |
| All are paused, and one wakes after 5.5 s | 6.0 s | **8.5 s** | |

The last is meant: a first path gives a command 3 s to see whether the log grows. The manual said 6 s, and now says 6 to 9.

We first tried to make an idle link with `revoke --paths-from -` and a late input. That shows nothing, as the command makes its link only afterwards. Python too starts a new process for each revocation, so among readers only a Rust program pays the further round trip.

## Two changed tests, read a second time

**`a_first_question_or_command_is_answered_one_round_trip_after_the_handshake` is accepted.** It now allows two round trips for a command on a link that has idled, where it allowed one. That is the change's stated price, and not an eased limit. A first question and a new process's command are still held to one. Another story requires that the position is asked first, and a third shows the refusal that this prevents.

**The budget's story is no full replacement for `no_job_starves_when_a_third_of_the_mirrors_die`.** It covers the cause that [was mended](bugs/one-job-starves-after-mirrors-die.md), but the removed test would still have failed as expected. Of seeds 65 to 128, four exceed the limit of 0.1% late:

| Seed | 75 | 88 | 114 | 123 |
|---|---|---|---|---|
| Percent late | 0.30 | 0.24 | 1.25 | 0.11 |

That is one load in 16, and it was about one in 12. The first two are the window's limit, and the others were not traced. The fix stays, and the expected failure is back, under [late reads](bugs/late-reads.md).
