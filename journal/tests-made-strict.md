# Eased tests, stated limits and the core's last leads

This continues [the first account of eased tests](limits-put-back.md), with the same numbers. [A later entry](tests-that-stay-eased.md) has the last word on E5, E7, E19 and E31.

## Tests

| Row | What was eased | Now |
|---|---|---|
| E22 | A renamed file was not read first, and a file was held open through a snapshot | Both old cases are tests in `mount/names.rs`, and pass. The first waits until the publisher has closed the file, where the script slept 10 s. The second holds only an `O_PATH` descriptor, which the mount never sees |
| E23 | A stopped `share` could hold a writer for 20 s | It has 2 s again. Time that either process spent waiting for a processor is subtracted, and the writer only opens the file |
| E26 | Seeds were dropped | They were back already, and passed. The search for planted bugs is unchanged |
| E29 | Expected failures could pass | **In part.** `lease-refuses-hasty-writer` now holds `share` up with `strace`. It showed in 5 plays of 5, its control passed, and it must show. Seven scripts of late reads are still excused |
| Pins | No prune came before the reader's listings | Two tests have one. The reason is true, but [an unchanged file is refused](bugs/prompt-prune-refuses-unchanged-files.md) |
| The farm | It passes by its seed | **Still so.** Counted from the start, 3.9% of its reads are late against a limit of 0.1%. That is now [an expected failure](bugs/cold-farm-holds-single-jobs.md) |
| E5 | An honest read was refused once | **Not traced.** It passed 3 runs of 3 at a load of about 170, with no threads set aside |
| E7 | Mergers after an overload failed once | **Not traced.** It passed 5 runs of 5 at that load |
| E19 | Nothing times a real `revoke` behind a crowd | **Still so.** Read only. A starved command is overtaken by the crowd however the grantor ranks it, so neither a time nor a count of turns is certain |
| E31 | The checker's waits fail on busy cores, and three paused peers exited with 0 | **Not traced.** Read only |

## Bugs that were called limits

| Bug | Harm | Result |
|---|---|---|
| [A lying peer hides a file](bugs/lying-peer-hides-a-file.md) | Wrong answer | Open. It had two expected failures already |
| [Shares that release 0.4 mixed up](bugs/mixed-up-by-an-old-restore.md) | Wrong answer | Open. It has no test, as that needs a build of 0.4 |
| [A job's deletion under release 0.4](bugs/job-before-upgrade-dropped.md) | Leak | Already mended: a test that was written to fail passed, and stays |
| [A paused writer](bugs/r10-paused-writer.md), [a layer that skips bytes](bugs/text-read-skips.md) | Wrong answer | What remains of each is another open bug, with a script |
| [Identical clones](bugs/clones-prove-each-other-dead.md), [forged claims](bugs/forged-claims.md) | A receipt is passed | Limits. The promises exclude both by name: clones with one identity, and a reader of a grantor's disk |
| [Frozen peers](bugs/frozen-peers-get-returned-units.md), [a shot beside a missing one](bugs/mount-refuses-shot-beside-missing-one.md), [a frozen `share`](bugs/stopped-share-holds-writer.md) | A refusal or a wait | Limits |

## The leads of [the tester of the core](tester-of-core.md)

| Lead | What was tried | Result |
|---|---|---|
| `grantor remove` of a mistyped key | A test | [Mended](bugs/mistyped-grantor-is-called-removed.md) |
| `--dry-run` passes what would fail | A test | [Mended](bugs/dry-run-passes-what-would-fail.md) |
| `renew` of a link loses reads | Read only | Taken for [an open bug's](bugs/renewal-strands-a-paused-peers-units.md) cause: a healthy peer also returns its units after the renewal |
| `revoke --path` of an unwritten name exits with 3 | Read only | No bug. A typo inside a granted folder looks the same, and would leave the grants that were meant. A name that a grant has is accepted |
| `audit` of a new id lacks the old id's reads | Read only | No bug. The manual has it follow renewals forward, so the first id shows all |
| `--keep-grants` keeps a write grant | Read only | No bug: it keeps all grants to others. The manual now says so for writes |
