# Trying roles, revocation, watches and free proofs as a user

A tester who wrote none of these rules ran them on real processes, with a debug build on a heavily loaded machine. Each row is one run unless it says otherwise.

## What was tried

| Rule | Trial | Result |
|---|---|---|
| [Chains of roles](chains-of-roles.md) | Four levels of owners with a cycle and a second giver, two mirrors, and three levels of administrators with open invitations | The right roles and invitations ended |
| | Grants and a top-up by an owner that ended with the leaver | Its own and its following grants ended. Pinned ones and the top-up stayed, and the receipt named them. That includes a grant to another device of the chain |
| [Named requests](naming-a-request.md) | Four lenders killed at random and two other commands, in one home for 60 s | [60 unknown loans](bugs/killed-loan-stays-live.md) |
| | Two of three grantors frozen | The error named the request, and a later command cleared it |
| `audit` | Two renewals, a top-up and a delegation, asked by each id | All later rows were shown |
| [Revoking by path](looking-up-revoked-paths.md) | Links with a slash at the end, in decomposed Unicode, to `.`, and in a loop | Right |
| | 5,000 linked frames | [Not shut](bugs/long-sequence-of-links-stays-open.md) |
| | The only peer frozen, and dead | The typed path was revoked. The receipt came after 8 s and 3 s, with exit code 6 while other grants were live |
| | A link that was moved or deleted | Grants of its earlier target stay. The manual now says so |
| [Withheld paths](withheld-paths.md) | Another owner's copy, a job's folder without the link, and a link that another owner moved | Nothing private was published. [A clean copy was refused](bugs/withheld-change-stops-other-owners.md) |
| | The folder above a withheld path is renamed | It is published, as under an exclude of that path. The manual now says so |
| [Finished files](rest-or-lease.md) | Open files, with and without a lease, while another owner publishes and the watch is killed | No half was published, and nothing of the other owner's was undone |
| A watch | The folder is deleted and made again every 0 to 0.7 s | It stopped publishing for good in 3 runs of 3, at the 2nd, 16th and 45th time. After a mend of the folder's record, 3 runs of 150 times each ended current. In each, `rm -rf` failed at least once, as the watch was writing that record |
| [Free proofs](free-proofs.md) | Two mounts, two gateways, two Python readers, `get --watch` and `ls`, with and without an on-demand mirror | 11 versions that changed only other paths, or frames beside the granted ones, cost 0 units. Six changes inside were seen by all, and were paid for |
| [Unpaid pieces](unpaid-pieces.md) | 100 readers killed during their misses, at a cache of 16 MiB | They paid 0, and four later reads paid 4. Six paid files were still served with the source frozen. `mirror list` counts the 16 unpaid pieces as held |

Not tried: debts on real processes, upgrades from 0.5, full homes, and guessed fingerprints.

## Tests that their authors had changed

| Test | Verdict |
|---|---|
| `on_demand/faults.rs` | Stricter: a later read costs exactly one unit, where two were allowed. The two new tests allow no unpaid piece on the disk. A later change is weaker: the holder that hangs up now reads lone files, so no test bounds what it leaves by reading ahead within one file |
| The ledger's `state.rs` | As strict. A flip of the format's low bit now names a known format, and must still be refused |
| `formats_4_to_6.rs` | As strict, with one more format |
| The simulation's `tap.rs` | As strict for paid replies. It believes a request that calls itself free, and counts no free page as a leak after a revocation. Only the content crate's test shows that a changed page is refused |
| `endings/random.rs` | Weaker in one way: it skips a device's third ownership, which `random_roles.rs` checks only for roles |
| `receipts.rs`, `excludes.rs` | As strict. One wait for the next version became a wait for the watch's report |
| The script of a refused loan | Its tests killed no real process, which hid the bug above. One does now |
| `finished_files.rs` | As strict about halves. That a busy file with no lease is published is no longer promised. The stopped `share` is allowed 20 s, where its script allowed 2 |
