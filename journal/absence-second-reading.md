# A second reading of the grantor's witness

Three changes had landed with no tester: [a grantor confirms missing names](proving-absence.md#a-grantor-as-witness), [`show` asks a source](bugs/many-mirrors-fetches-lag.md), and [`grantor add` gives up](bugs/add-waits-beside-a-sole-voter.md) beside a grantor that is held back. We read them, and ran them on real processes beside 62f7646f. All three stay.

## What was found

| Finding | Outcome |
|---|---|
| With every grantor away, each attempt at a listing with gaps cost a unit and failed | [Fixed](bugs/unconfirmed-listing-is-paid-again.md) |
| A listing that takes the last unit is not checked, and had no expected failure | [Open](bugs/last-listing-is-not-checked.md), and now has one |
| The promises said that no peer can hide a file, and not what a grantor sees | Corrected |
| Each gap of one frame was bisected, and each step spelled a name | The first number is now tried first |
| With every grantor away, a gateway gives 503 after 3 s for a missing frame or a listing with gaps. It gave 404 or the listing | It stays, as the price of the proof. One grantor of three was enough, and frames that exist were read with none |

`ls` of 100,000 frames on twos, in a range of a million:

| Build | Time | Processor time at the peer |
|---|---|---|
| 62f7646f, release, 3 runs | 0.5 to 0.7 s | 0.04 to 0.12 s |
| With the witness, test build, 6 runs | 1.8 to 3.5 s | 0.84 to 1.37 s |
| And the first number first, test build, 6 runs | 0.9 to 1.7 s | 0.36 to 0.74 s |

The last two rows were run alternately, on a crowded machine. At its most crowded the second took 7.7 s. The 391 proofs are asked for one after another, so a distant reader waits that many round trips, beside about 50 for the pages. A range that lacks a million frames in one piece took 0.07 s, as before.

## What held

- **The same answers.** Random trees had links, folders among frames, and names in both Unicode forms. Random scopes of paths and ranges were delegated, and `ls`, `cat` and `get` were run on both builds. All 5,074 commands agreed in exit code and in the names that they gave. The runs had a sole peer, full and on-demand mirrors, following capabilities, and versions that release 0.7 had published.
- **Faults.** The leader was paused, two grantors were killed, all three were replaced under a running gateway, a capability was renewed, and the group was restored. No refusal read as absence, and no absence as damage.
- **Following.** A frame came and went, and then its folder. The mount, the gateway, a link, `cat` and `ls` showed each version rightly.
- **The last unit.** Its listing worked with one peer and two, pooled, following, with windows and for a team.
- **Large proofs.** 1,500 gaps between links of 4,000 bytes were proven, as were scopes of 200 ranges and of 1,000 paths.
- **Probing.** We had feared that free questions would load the grantors. But a gateway lists a folder after a few misses. 32 clients asked one for 12,949 missing frames in 8 s, and the three grantors used 1.1 s of processor time, that listing included. First reads under new grants meanwhile took under 0.2 s. A program that asks through the library with no listing still costs a call for each new name.
- **`show`** had a mirror's fetch for the mirror, the owner and an administrator. It named a paused source after 1.1 s, and a killed one at once.
- **Python.** The 219 tests of reading, refusals, following, passes, teams and copies pass.
- **`grantor add`.** The deleted script passes, and fails on 62f7646f.

Distant grantors were not tried, as the machine has no `netem`. A peer has 16 questions open at once and waits 1.5 s, so a farm that starts at once with many different ranges may be told to try later. Nor was a relayed path tried: with a relay running, each peer was still reached directly.

## The changed tests

| Test | Verdict |
|---|---|
| `a_true_listing_of_a_folder_that_is_partly_in_scope_costs_one_unit` | As strict. It still counts units and requests exactly |
| `absence_with_no_proof_takes_two_peers_and_a_grantor_and_never_overrides_a_proof` | As strict |
| `mirrors_with_no_source_are_not_asked_in_circles_once_the_publisher_has_refused` | As strict. Its publisher is now honest, since a bare denial no longer counts |
| `adding_another_grantor_meanwhile_fails_and_says_what_the_first_waits_for` | It had lost the script's check of the exit code, which is back |
| `tests/cli/windows.rs` in 1883a76f | It no longer required that both windows still serve after the refused revocation, and now does |
| `tests/cli/random_show/owners.rs` in 52cecfd7 | The same excuse, looked for once more after the one refusal that it explains. Every other result goes through the old checks |
| `testing/check` in 59ac23ca | Stricter: it only withdraws excuses |
