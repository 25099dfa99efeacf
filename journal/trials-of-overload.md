# Trials against overload that feeds itself

These switches were a patch on 80544e2a and on the prototypes of [homes](trials-of-homes.md) and [checks](trials-of-standing-lines.md). They are not in the product.

## The problem

One machine shows the collapse in 36 s. 32 on-demand mirrors share two cores and burn 25 µs for each TCP segment. 32 jobs read 1 KiB at a time.
Warm, they carry 30,000 reads a second. Cold, they collapse at 21,000, which the full copies alone carry with no read late.

Rates are in thousands a second. Below: served in 200 ms / in 2 s, for 10 s; then in 200 ms at an offered 15.
*Cold* and *warm* are 80544e2a. *All six* is the best trial below.

| Offered | Plain, in 200 ms | Cold | Warm | Cold, all six | Warm, all six |
|---|---|---|---|---|---|
| 21 | all | 1.7 / 10.2; 4.1 | all | 13.8 / 16.9; 14.9 | |
| 30 | all | 1.0 / 5.9; 0.8 | all | 15.9 / 20.3; 14.9 | |
| 45 | all | 0.7 / 4.6; 0.1 | 2.4 / 14.6; 2.8 | 16.6 / 20.9; 15.0 | 41.3 / 44.0; 15.0 |
| 90 | 21.5; 14.5 | 0.4 / 2.7; 0.3 | 1.6 / 9.8; 0.6 | 20.0 / 24.9; 15.0 | 36.5 / 40.8; 14.9 |

## The loops

1. **The backlog is served oldest first.** `Link` holds 8,192 reads, and `Attempt::extend` renews their deadlines. So every read comes late.
2. **Late reads multiply.** `Attempt::turn_ends_at` gives each peer half of the time left, so a read hops ever faster as it dies. Silence moves all of a link's reads (`Link::enter`). Each hop costs a cancel, a refusal and a request.
3. **A slow home sends reads to colder ones** (`Spread::order`, `Failover::choose`). There 1 KiB costs a fetch of 64.
4. **Fetches wait at the same busy peers.** Their reads become overdue, or are refused, and move again. Reading ahead adds to the fetches.

| A second, at 21,000 offered | Both prototypes, worst run | With all six |
|---|---|---|
| Requests; cancels | 34,400; 18,400 | 21,200; 0 |
| Moves: turn over; silence; refusal; overdue | 15,100; 4,700; 4,400; 2,500 | 0 |
| Replies: in 2 s; later; cancelled | 6,000; 4,900; 1,400 | 21,300; 1; 0 |
| Fetches: for misses; ahead; failed | 1,090; 90; 40 | 910; 0; 0 |
| Mean fetch | 2.6 s | 43 ms |
| Releases; pings; refills | 1,040; 840; 230 | 0; 490; 130 |
| Handshakes; route questions | 63; 13 | 21; 2 |
| Peers' processors | Segments 39%, product 33%, kernel 19%, libc 9% | |

## Trials

Cold, 21 for 15 s, then 10. Each figure is one run.
**The baseline varies tenfold between runs**, so most single gains are unproven. Its worst run was being profiled and counted.

| Trial | Switches | In 200 ms | In 2 s | Then, in 200 ms |
|---|---|---|---|---|
| Both prototypes |  | 0.3, 1.9, 1.7, 2.0, 2.8 | 3.0, 13.1, 10.9, 11.5, 12.4 | 0.5, 8.3, 7.5, 8.0, 8.9 |
| No halving of turns | TURN=5000 | 0.3, 1.9 | 3.1, 11.1 | 1.9, 6.2 |
| Retry budget of 5% | RETRIES=5 | 0.4, 2.2 | 3.9, 11.4 | 2.7, 5.6 |
| Silence takes 1 s | PATIENCE=1000 | 1.6 | 10.7 | 7.0 |
| A folder keeps to one home | STICK=1 | 2.7 | 10.6 | 8.4 |
| Even a silent one | STICK=2 | 3.6 | 11.6 | 7.5 |
| 64 open reads, oldest first | OPEN=64 | 0.5 | 2.4 | 1.2 |
| Cancel after 2 s | GIVE_UP=2000 | 2.6 | 15.0 | 9.1 |
| 64 open, newest first, shed after 2 s | OPEN=64 NEWEST=1 GIVE_UP=2000 | 6.3 | 10.0 | 8.9 |
| Peers refuse past 64 | REFUSE=64 | 0.8 | 10.7 | 6.4 |
| No reading ahead | NO_AHEAD=1 | 0.6, 4.9 | 4.4, 13.9 | 3.6, 9.6 |
| Four fetches at once | FETCHES=4 | 4.1 | 10.3 | 3.1 |
| Past two fetches, misses go to full copies | SPARE=2 | 2.5 | 9.4 | 7.5 |
| Fetch whole MiBs | PIECES=16 | 0.6 | 5.7 | 2.2 |
| Prefer connected sources | KNOWN=1 | 0.3 | 4.3 | 1.5 |
| Gather writes when slow | GATHER=20 | 1.4 | 9.8 | 7.4 |
| **Rules 1 to 3** | OPEN=64 NEWEST=1 GIVE_UP=2000 STICK=1 NO_AHEAD=2 | 16.7, 15.7 | 19.1, 18.1 | 9.9, 10.1 |
| All six: rules 1 to 3, gathering, fewer pings, more patience | Those, with NO_AHEAD=1 GATHER=20 PING=300 PATIENCE=500 | 17.3 | 18.9 | 9.9 |
| The six, less rule 1 |  | 16.5 | 19.9 | 9.9 |
| Less rule 2 |  | 14.9 | 17.4 | 9.9 |
| Less rule 3 |  | 14.5 | 17.7 | 9.9 |
| No on-demand mirrors | --no-on-demand | 20.2 | 20.2 | 9.9 |

At 45 cold, rules 1 to 3 serve 19.1 in time, and the six without rule 1 only 3.2. Warm, rules 1 to 3 serve 34.7.

## Rules to build

1. **A client bounds its open reads, admits the newest first, and refuses what has waited too long.** Oldest first gains nothing. A fixed 64 would throttle distant readers, so size it by the round trip. Downloads should wait, not fail.
2. **A folder keeps to one home while that is connected.** Leave only for a peer that is measurably better, or slow peers will hold their readers. That exception is untried.
3. **No reading ahead while fetches take over 50 ms.**
4. **Stop halving turns.** That took requests from 34,400 to 25,700, though it cures nothing alone.

Early refusal by peers, larger fetches and fewer sources showed no gain.

[The trials of homes](trials-of-homes.md) have later runs on 213 machines. Untried here: a cap on new connections, mixed sizes, faults, and real round trips. The grantors were never the limit here.
