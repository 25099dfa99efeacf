# The core's known limits, looked at again

These had no script. Each was either mended, or is here with the reason why not. "Read" means that nothing was run.

| Limit | How it was judged | Outcome |
|---|---|---|
| More old or empty disks than the limit, or a false `--vouch`, can undo a revocation | Read, beside the script of [a vouched move](bugs/vouched-move-undoes-revocation.md) | No fix. If no disk in a majority has an entry, the members' state is just what it would be had the entry never been made, and that group must come back |
| A mirror that reads a grantor's disk can forge claims | A test of the ledger, and the time of a signature | [No seal can mend it](bugs/forged-claims.md): that disk has the grantor's own key |
| Clones can prove each other dead | Read | [No fix](bugs/clones-prove-each-other-dead.md) |
| Members are not rate-limited, and their connections share a grantor's room | Floods against real grantors | **A bug**: a flooder held up its own removal. [Mended](bugs/flooder-cannot-be-removed.md). 17,500 clients of one member kept nobody out |
| An on-demand mirror reads without a count | Read | No bug: an owner appoints it to just that, and the promises say so |
| A grantor that was outvoted under release 0.3 stays so | Read | No bug in this release. It takes no part, says why, and recovers once its folder is emptied |
| A build with other wording can be outvoted while it replays a log of format 3 | The recorded histories of format 3 replay to the same bytes from every snapshot | Not reproduced. The switch drops the remembered results, which held the wording |
| `show` lags, `top` misses refused readers, and the read log has gaps | Read | The gaps [were mended](bugs/read-log-gap.md). The rest follows from peers that spend units without asking, and is in the manual |
| A flooder can push out audit rows | The ledger's tests of floods | No fix in bounded memory. It loses its own rows first, and rows of capabilities that served reads are kept apart |
| Other owners can use up a former owner's quota | A test of the ledger | [Mended](bugs/handed-over-share-fills-quota.md) |
| The leader's guard against waking a collected record has no test | The guard was taken out | `a_slice_that_passes_a_record_and_collects_it_wakes_no_line_for_that` then panics |
| A repeat of a `remove` of release 0.4 ends roles that it had left | Read | Meant so: the receipt names each, and the changelog has the step |
| An administrator that is demoted keeps an ownership that it gave itself | Read | Mended later, when a removal began to follow [whole chains](chains-of-roles.md) |
| `revoke --share --path LINK` leaves the grants of the link's target | A tester's script | [Mended later](bugs/revoke-by-link-misses-target.md) |
| A removed device can have `EndRun` logged without limit | A tester's flood of 250,000 in 14 s slowed nobody | Left. It takes turns as any device does, and is how a removed peer gives its units back |
| Answers that a member asks for and does not read take a grantor's memory | A flood against real grantors | **A bug**, which could also hold up others' commands. [Mended](bugs/unread-answers-stop-commands.md) |

The four checks that were asked for with these fixes exist: homes that move in `testing/state-search/src/recovery.rs` and the simulation, counted work in the ledger's `bounds/combined.rs` and `testing/fuzz/src/scopes.rs`,
plain lists in `crates/model/tests/scopes.rs`, and every ending in the ledger's `endings/random.rs`.
