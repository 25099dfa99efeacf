# A shorter manual

## The problem

At bb3d7ca1 the manual had 51,000 words by `wc -w`, against a target of 38,000. Each fix had added a row or a clause, and earlier cuts had shortened sentences and kept every case.
So pages opened with their exceptions, and had sentences such as "It keeps that connection for 15 s" in a table of eleven timers. No page said what a capability is for, or how to choose its count.

## Options

| Option | Outcome |
|---|---|
| Shorten the sentences again | Not tried. That is how they came to lean on "it", "that" and "one" |
| Move reference pages out of `docs/` | Not tried. A user would have as much to read, in more places |
| Rewrite each page as purpose, command, rule and limits, and keep a fact only if a user acts on it | Chosen |

The first draft had 30,200 words, and that was too few. A comparison with the old pages found about 100 facts that a user does act on, such as the JSON keys of `mirror list` and why `audit` shows grants that nobody made. Putting those back took 1,900 words.
I had expected the target to be tight. It was not, because most of the old text was cases that a rule or an error message already covers.

No stranger had read the new pages when this was written.

## What went where

| Text | Now |
|---|---|
| Options and usage lines | Only in `--help`. `commands.md` is an index, and `capabilities.md` and `get.md` explain |
| Founding, moves, vouching and backups, each on two or three pages | Once each, in `hosts.md`, `grantors.md` and `backups.md` |
| What only an upgrade from an old release meets | The changelog |
| The timers of the link to the grantors | The code, and [one rule for the link](one-rule-for-the-link.md) |
| The scheduler's rules and times, which two pages had | The code, [one scheduler](one-scheduler.md) and [keeping homes](keeping-homes.md) |
| The shares of a window; the gap and mergers | The code, [resting units](resting-units.md), [several homes](units-at-several-homes.md) and [one interval](one-interval.md) |
| The bound on each request, and a grantor's queues | The code, [bounded work](bounded-work.md) and [a crowd at the door](crowd-at-the-door.md) |

The old tables of those numbers are in `git show bb3d7ca1:docs/architecture.md`, and in that commit's `hosts.md`, `grantors.md` and `library.md`.

Two words had two meanings each. "Home" is now a device's folder, except for "a leaf's home" in the architecture. "Withdrawn" is now only a file that a peer will not serve, and not also one that an owner deleted.

## Pages that disagreed

| One said | Another said | Kept |
|---|---|---|
| A killed job can pay later for a mirror's fetches | Fetches that were given up cost nothing | [The second](unpaid-pieces.md) |
| A grantor greets callers from three queues | From two | Separate queues for peers, joins and others |
| A killed download loses at most 16 blocks | Or a sixteenth of all, if that is more | The second |

## Measurements that left the manual

With a million capabilities that each have their own paths, `access` took up to 0.5 s of a grantor's processor, and held the ledger for about 1 ms. That was `cargo run --release -p countdown-ledger --example large-ledger -- access`, on one core of a busy machine.

`grantors.md` keeps four rows of this table of the longest stalls, in ms. The clock is simulated, with round trips and writes of 2 ms.

| Fault | A refill | A command |
|---|---|---|
| The leader is cut off, or cannot send | 95 | 96 |
| The leader can send but not hear | 156 | 154 |
| A follower is cut off, in either direction or both | 6 | 146 |
| A cut heals, and the majority is back (from the heal) | 109 | 139 |
| Stopped grantors start, and the majority is back (from their start) | 200 | 198 |
| All lose power (from the return of the last, or of the network) | 153 | 139 |
| A leader falls just after the one before it is back | 182 | 181 |
| The leader is cut off, with grantors 40 ms apart | 277 | |
| The same, while a follower lags | 378 | |
| With grantors 150 ms apart | 858 | |
| With writes of up to 100 ms | 352 | |

## The index of bugs

The 577 files in `bugs/` had no area, and under 50 gave a state, in free words. Each now has both on its third line, and `scripts/index-bugs.py` makes [the index](bugs/README.md) from that.
The labels are model-labelled, from each title and the start of its fix. Files with no fix, or with words such as "still open", were read further, so a remainder that a file mentions only in passing may be missed.

Two states were not enough. Sixteen bugs remain in whole or part, but are stated as limits and are not known issues. They have the state `limit`.

CI fails if the index is stale, if a file has no label, or if the open bugs are not just those that the known issues link to. Twelve known issues had a file and no link to it.
