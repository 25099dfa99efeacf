# Recovery when the members change

## The problem

After a power cut, a grantor used to wait for the voters of the newest log that answered. That rule had been
model-checked with fixed members only. Three histories broke promise 1 with it:

1. Of A and B, only B has missed the entry that makes N a voter. A and N commit a revocation, and A's disk is lost.
   B's log has N as a learner, so A and B recover without N.
2. A's home is restored from before B and C were replaced, B's data is lost, and C comes back as it died. The three
   recover beside the real group.
3. A logs the removal of B and sends it to nobody. B and C commit a revocation, and C's disk is lost. A's log does
   not name B, so A and C recover without it.

My first guess was that 1 and 3 could not happen, because a joint configuration names everyone on both sides of a
change. But openraft skips the joint entry when one voter comes or goes, which is every change that we make. The
code that finished an interrupted joint change had never had anything to finish, and is gone.

## The rule

Recovery without a leader waits for every voter and learner that any answer's log or roster names. Only a tombstone
in an answer's log excuses one.

Why that is enough: take the first committed entry that the newest answer lacks. It was committed by a majority of
the last membership that the two logs share, or of the next one. The answer's log names all of the first, and the
only voter that the second can add was already a learner in it. Such a majority has two disks in a group of 3 and
three in a group of 5, even in the middle of a replacement. So one disk that is not old has the entry, and its
answer would have been newer.

Older logs and rosters add nothing to that argument. They are for histories past the limit, such as the second: B's
roster outlives its data, and names a newer member. So a roster is now stored as soon as it changes, rather than up
to 500 ms later.

## Decisions

**Which memberships does a log name?** All of them since the snapshot would be simplest. But a group that removed a
member under 8d05549 has no tombstone for it, and would wait for it at the first power cut after the upgrade. So a
log names its latest membership, and also the one before unless the latest is known to be committed. I tried this with
the 8d05549 binary: remove a dead member, stop all, reboot and upgrade. The group comes back after a clean stop, and after a
kill if anything was logged since the removal. After a kill with the removal as the last entry, no disk records its commit, and
the group waits for that member or `--vouch`. The roster could prove the commit, but one that lags could also fake it.

**A key is barred before it gets its tombstone.** The starting rules had one entry, logged after the removal.
Recovery must believe tombstones that it cannot tell are committed, because a power cut just after `grantor remove`
may leave nobody who knows. Then a tombstone that never commits is a danger, and the model shows it: a deposed
leader logs one for N, while the new leader adds N and commits with it. The deposed leader's answer then excuses the
only member that holds the entry. The options were:

| Option | Why not, or why |
|---|---|
| Believe only tombstones known to be committed | `grantor remove` could return, and the group still wait for that member |
| Bar a key by applying the entry that removes it | Replicas whose snapshots 8d05549 took at different points would bar different keys. It also misses keys that are no members |
| Commit a bar first | Chosen. One more commit in a rare command, and a tombstone is true wherever it is found |

The bar only works if no addition that was decided before it is logged after it. So changes take turns on the leader,
each begins by committing an empty entry, and Raft logs a membership only if the term is still that entry's.

**Word of a removal excuses nobody.** I thought of keeping tombstones beside the roster, where they would outlive a
lost data folder. But an old disk that heard "B and C are removed" would then recover alone. A tombstone is safe
because the log that holds it also holds all that the member helped to commit.

**Only a committed tombstone is told.** A member that is told stops answering. If the tombstone were then lost with
the leader's disk, a later recovery would wait for that member for ever.

**Only a known key is believed.** Every holder knows the group's id, so a grantor that believed any caller could be
retired by any holder. A removed member therefore learns it from a member that it knows, or that one of those names:
in the answer to its own survey, or from the leader, which calls its last address for good. It records that as a
roster with no members, outside the data folder. It stays up to say so, since a service manager would restart it.

**The leader gives tombstones to former members that lack one**, if its log or snapshot still names them. That
finishes an interrupted `grantor remove`, and covers most removals by 8d05549 with no step by the operator.

**"The others can elect a leader" is judged by each trusted log.** It was judged by the newest log, which may be an
untrusted one with fewer voters. The recovering members would then wait for an election that the trusted ones,
counting by their own logs, could not win. I found this by reading, and a unit test keeps it.

## What no rule can do

If nothing on an old disk, an empty one and a stale removed member names a newer member, they look exactly like a
group after a power cut. `docs/grantors.md` states that limit, and `status` fails when it sees the result.

## The model

Members multiply the states. My first search of a replacement, with a write, an election, an old disk and a reboot,
was stopped unfinished after ten minutes. Three things made the searches fit:

- Each state is checked for a stale log that could win an election, so a history needs one election less.
- Both rounds of questions can be one step. The searches with fixed members, and the two smallest with changes, still
  let anything happen between two answers.
- Only the first leader, the last founder or a newcomer is removed, as the other founders are alike.

The old model let a leader always say that it leads. A real one that has not heard from a majority does not, and its
log is then adopted from like any other. The hole above showed in a search with no reboot only once the model
allowed that.

| Founders | Changes | Old disks | Reboots | Writes | Elections | Survey | States |
|---|---|---|---|---|---|---|---|
| 2 | Add | 1 | 0 | 1 | 1 | One by one | 54,937 |
| 3 | Remove, tombstone | 1 | 0 | 1 | 1 | One by one | 209,292 |
| 3 | Remove | 1 | 1 | 0 | 1 | At once | 35,608 |
| 3 | Add and remove in either order, tombstone | 1 | 0 | 0 | 1 | At once | 2,047,321 |
| 4 | Add | 2 | 0 | 0 | 0 | At once | 205,438 |
| 5 | Remove, tombstone | 2 | 0 | 0 | 0 | At once | 575,509 |
| 3, `--ignored` | Add and remove in either order | 1 | 1 | 0 | 1 | At once | 8,034,949 |
| 5, `--ignored` | Remove | 2 | 0 | 0 | 1 | At once | 6,163,381 |
| 5, `--ignored` | Remove | 2 | 1 | 0 | 0 | At once | 1,900,132 |
| 5, `--ignored` | Add | 2 | 0 | 0 | 0 | At once | 1,301,738 |

| Planted bug | Founders | Fewest steps |
|---|---|---|
| The old rule, with a newcomer (history 1) | 3 | 9 |
| The old rule, with a removal that never committed (history 3) | 3 | 7 |
| The old rule, with a newcomer and two old disks | 4 | 11 |
| The old rule, with a removal and two old disks | 5 | 10 |
| A tombstone with no bar | 3 | 14 |

Not searched to the end: a whole replacement in a group of 5, which is covered as a removal from five and an addition
to four, and two replacements in a row. The simulation has those.

## Real grantors

`crates/grantor/tests/group/replaced.rs` stages the three histories by dropping the frames that carry one chosen
entry. With the old rule put back, all three fail because a grantor goes to work without the missing member.
