# The timers that came after 0.7

## The problem

Each timer is one more thing to tune, and to hold in mind when a test is slow. Release 0.7 had 273 named durations in the product. While 0.8 was being built they grew to 307, and nobody had looked at the new ones side by side.

The count is of constants of the types `Duration` and `Backoff` in `src` and `crates/*/src`, outside tests. It misses a duration that is written in place, or kept as a number.

## What was merged

Behaviour had to stay the same. So two timers were merged only if they had both one value and one reason.

| Now | Was |
|---|---|
| `CACHE_WAIT`, 2 s | One wait for cached blocks, and an unnamed one for cached listings. Both are on one disk |
| `LAST_WAIT`, 3 s | One for a mount that ends, and one for any process that ends |
| `BURST`, 40 ms | How far queries may run ahead of their share of time, and the most that one query counts for |
| `COARSEST_TICK`, 2 s | The tick of a disk's clock, once for folders and once, as a number, for a copy's files |

With four that the last mends of 0.8 added, that leaves 309. None could be deleted. The guess was that many new timers would repeat old ones, and it was wrong: values such as 10 ms recur, but for unrelated reasons.

## What stays

| Crate | Timer | Value | Why it is needed |
|---|---|---|---|
| `budget` | `HEARTBEAT` | 750 ms | The leader ends the enrolment of a run that is silent for a second |
| | `STAY` | 30 s | A run that stopped pulsing at once could bring the crowd back |
| | `ASK_TO_WIDEN` | 100 ms | A line whose reads wait behind a narrow allowance asks again for a wider one |
| `link` | `POSITION_EVERY` | 1 s | A slow command asks its grantor how far the log has come |
| `grantor` | `BETWEEN_FORWARDS` | 2 ms | What a crowd sends through a follower shares one packet |
| | `UNHURRIED` | 3 ms | Spaces out the entries that nobody waits for |
| | `BURST` | 40 ms | Only a flood of queries makes any wait. It replaced two timers |
| | `STEP_LIMIT` | 2 s | A leader gives up on an heir that does not catch up, or is not elected |
| | `SETTLING` | 4 to 512 s | The lead does not keep moving to a voter that keeps losing it |
| | `LOOK_EVERY` | 1 s | How often a leader looks for a better placed voter |
| `storage` | `CLOSE` | 0.5 ms | Closer syncs save little and cost much |
| `model` | `SITE` | 8 ms | A distance and no wait. Several crates share this one meaning of a site |
| | `REPORT_WAIT` | 1 s | How long a source has to report when it is asked |
| `wire` | `LONG` | 2 ms | Also a distance. From here on, a little loss holds CUBIC to a fraction of the link |
| | `DISTANCES_LAST` | 1 h | A grantor that was far, or only down, is tried again |
| `peer` | `STALL` | 500 ms | Readers are better off at another copy than behind a stalled disk |
| | `FIRST_REPEAT` | 100 ms | A new leader may miss a peer's last batch |
| | `LATE` | 10 ms | A peer rests after so late an answer about a capability's version |
| | `RECENT` | 1 s | An idle capability is not asked about ahead of its need |
| `scheduler` | `LAST_CHANCE` | 3 s | What a read has left for other peers after it has queued. Derived from `SECOND_OPINION` |
| | `SHORT_QUEUE` | 10 ms | The queue that a mirror's copy tolerates on a link at first |
| `client` | `SLACK` | 4 ms | Timers are coarse, so a paced request may make up for being late |
| | `CACHE_WAIT` | 2 s | A read does not hang with the cache's disk |
| | `PURGE_INTERVAL` | 60 s | How often unused blocks are deleted |
| | `GRACE` | 8 min | How long a block waits for the node's next job. Derived from the last |
| `host` | `PATIENCE` | 500 ms | A revocation does not wait for a home that hangs |
| | `LAST_WAIT` | 3 s | Nor does a process that ends |
| | `LONGEST_HANG` | 60 s | A NAS fails over in less, so after this a disk is taken for broken |
| | `COARSEST_TICK` | 2 s | A fact and no wait: a second write within one tick of FAT may move no time |
| `mirror` | `QUEUED`, `JITTER` | 10 ms, 2 ms | They tell a sync that stood in a queue from one that was merely slow |
| | `LONGEST_REST` | 100 ms | A copy gets on even if its disk is always crowded |
| `history` | `HEAD_START` | 300 ms | One silent peer does not hold up `log` |
| `publisher` | `REVIEW_INTERVAL` | 10 s | An owner's answer changes no file, so a watch has no event for it |
| `mount` | `PURGE_CHECK` | 10 ms | A purge of the kernel's cache adds threads if it is not getting on |
| `gateway` | `PATIENCE` | 5 s | A request that can do without the record of parts does not hang with it |
| | `BODY_LIMIT` | 10 s | A WebDAV caller cannot hold a request open by sending no body |
| The command | `CHILD_START` | 250 ms | A child process holds its parent's open files until its own program runs |

## Near misses

| Timers | Why they stay apart |
|---|---|
| `storage`'s `CLOSE` and the leader's | One value, but one spaces a disk's syncs and the other a leader's entries. Each should be tuned by itself |
| `BODY_LIMIT` and the portal's `REQUEST_LIMIT` | One value, but the portal's must also fit a handshake |
| The waits for a disk that hangs: 0.5, 1, 2 and 5 s | These are one idea, and the best place to simplify next. One value would change how long reads and revocations wait |
| `history`'s `HEAD_START` and the 100 ms of `wire`'s | Both stagger dials, but with different values |
