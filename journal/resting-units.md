# Units that rest at one peer

**In part replaced by [units-at-several-homes.md](units-at-several-homes.md):** a busy leaf now has reserves, and may have several homes.

## The problem

With on-demand mirrors a leaf sends its reads to one peer, but the rules for units were made for leaves that hop. The leader kept most of the window as credit, and a peer gave its
spare units back after 50 ms. A leaf that stayed still waited for one read in ten. A light reader waited for every burst, and so did a mirror's fetch.

Figures are from `countdown-lab forecast`, unless they say otherwise: 12 s of `group-sixth.toml` with `--stay`, seed 4242, 2 ms added to each sync, and mergers. That is 333 agents at 300 to 800 reads a second on 56 peers.
On the *quick* network a message takes 1 ms plus a random 0.5. On the *slow* one it takes 1.2 plus 1.3. Waits are in ms. The rules are `61d23bc` and `a536ae1`, and the variants changed only their constants.

## What each change gains

| On the quick network | Reads that wait | p99 | Refills for each 100 reads |
|---|---|---|---|
| Close to the old rules: credit, up to 24 spare, a report after 8 reads | 9.4% | 8.1 | 9.1 |
| Up to 48 spare and a report after 12, with credit kept | 17% | 9.2 | 7.4 |
| **The same with no credit** | 0.16% | 0.10 | 7.2 |
| A report after 8 | 0.10% | 0.10 | 9.7 |
| A report after 16 | 0.27% | 0.10 | 5.7 |

Asking for more gains nothing while there is credit, because spare units then come only from the credit beyond 24. A window cannot hold both. On the slow network, 8, 12 and 16 left 1.2, 1.6 and 2.3% of reads waiting, so we took 12.

## How much rests

A frozen peer keeps what rested there. Its leaves carry on with the rest, which goes round once for each refill through the log. Peers freeze for good at 7 s, and readers leave them 60 ms later. *Late* is over 200 ms.

| Network | Units at rest | Calm: reads that wait; p99 | One peer frozen: late | 30% frozen: late; p99 |
|---|---|---|---|---|
| Quick | **48** | 0.16%; 0.10 | 0 | 0; 42 |
| | 40 | 0.77%; 0.12 | 0 | 0; 18 |
| | 32 | 3.7%; 5.9 | 0 | 0; 15 |
| Slow | **48** | 1.6%; 3.0 | 0.02% | **6.9%**; 999 |
| | 44 | 2.8%; 6.7 | | 0.9%; 193 |
| | 40 | 4.7%; 10 | 0 | 0.26%; 59 |
| | 32 | 12%; 16 | 0 | 0; 31 |

On the slow network no number meets both targets: 2% of reads waiting, and 0.5% late with 30% of peers lost. We chose 48, since the calm p99 is the project's main figure. If refills take over about 20 ms and
many peers fail at once, 40 is better. The number is `limits::RESTING`.

The second peer used to get three quarters of the other 16. With 12, 15 and 16 units, the quick network's p99 with 30% frozen was 467, 53 and 42, and with 12 there were 2.8% late. It now gets all 16 for reads that wait, and 12 as stock.
The price is that two silent peers can hold a whole window, where it took four.

## Who decides that a leaf stays

A peer cannot tell at a first visit, so it always asks for stock, and the leader decides.

| Rule | Result |
|---|---|
| A leaf hops if different runs ask in turn (`61d23bc`) | A reader that sends only its long reads elsewhere counts as hopping, and loses its stock |
| The home is the run that first wanted stock, until it stops or falls silent | Not committed. One recall would let a minor peer take the home's place, and keep it |
| **The home keeps its place while it serves more than all others together** (`a536ae1`) | It needs no timer for a frozen home |

With 10% and 30% of reads sent to other peers, 8.9% and 27% of reads wait, and the p99 is 19 and 20. Each such read waits for the log, and costs about one refill. Credit for them, out of the last 16 units, was not tried.

Hopping leaves are a little slower than before. In `hopping-sixth.toml` the p99 went from 12.8 to 13.3, with 7% fewer refills. Giving every leaf credit restores 12.8, so the cause is a new job's first three moves, which go through the log.

## Fetches

With 5% of bursts missing, each of 3,000 pairs has about three fetches a second.

| Units at a source that was used in the last 10 s | Fetches that wait | Refills for each 100 reads, fetches included |
|---|---|---|
| 8 | 4.0% | 8.3 |
| 16 | 2.3% | 8.0 |
| **Up to 48, as for any reader** | 2.4% | 7.9 |

More units do not help beyond 16, so we take the rest for the first fetches of a pair, which so short a run still has many of. We did not count them apart. We kept the readers' rule because it needs no further number, and a stream needs the 48.
So a source holds up to 48 units while it is in use, and 8 once it is quiet.

## Replies that cannot leave

Replies behind a blocked socket kept their units, up to 48, and the leaf's other reads waited for them or were refused after 8 s. Now a round of replies may wait 50 ms for the socket. Then each that has not begun is taken out of the
buffer, and its unit is put back. A unit is still spent at the reply's first byte. `tests/cli/slow_link.rs` has a holder that stops reading with 600 requests open (`065fa46`).

Putting units back whenever the socket blocks would need no timer. But a burst often blocks it for a moment, and the replies behind would then be read twice. That was not built.

The rule for distant peers stays. It limits free units too, which a recall takes over 100 ms to reach. Reads that wait for a slow disk still keep their units.

## Light readers, and the refill thread

`bench serve --rate 2300` has 256 leaves, each with about two bursts a second. At first a line still reported 50 ms after its reader paused, so that `show` stayed current. That was a batch for each burst.
It now reports after a second's pause, at a multiple of 250 ms, so that lines share a batch and a wake-up. These are medians of three real runs each, taken in turn on two cores of a very busy machine.

| | Refill thread: µs a read; sleeps a burst | Whole peer: µs a read; sleeps a burst |
|---|---|---|
| Before units rested (`dd0629c`) | 41; 2.1 | 125; 4.6 |
| They rest, and a pause is 50 ms | 26; 1.4 | 99; 2.6 |
| **A pause is a second** | 3.2; 0.15 | 75; 1.4 |

The builds also differ in other work on the read path, so only the first column is these changes' own. The bare server was not run beside them. With so little left on the refill thread, moving refills to the threads of the reads
has nothing to gain. The price is that `show` can lag by about a second while a reader stays connected.
