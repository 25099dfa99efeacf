# An independent tester of the operator's tools

It played cfd53881 and releases 0.6 and 0.5 as real processes, for 40 minutes. Its 11 finds are in `bugs/`, each with a script and a control in `scripts/known-bugs/operator`. Four are new since 0.6.

| Tried | Result |
|---|---|
| 4 upgrades of lived-in groups of 0.6 and 0.5, after clean stops and after kills with no witness, each then restored from its old backup | Grants, children, renewals and revocations held, and from 0.6 so did teams and invitations. From 0.6, `audit`, `usage`, `show` and `versions` printed the same |
| 4 upgrades beside a waiting prune or an unshared share | Excludes and fetched copies held |
| Going back to 0.6, once | The restore worked. The run ended at the documented refusal of new names |
| 9 random histories with three owners, mirrors, prunes, kills, upgrades, restores, a replaced server and `unshare`, checked against a model | One brought back a withdrawn file. Two ran to the end, and six ended at a refusal. No pinned version or `newest` tree was wrong |
| 3 runs with a network namespace for each host: the lost server, the farm with cut links, and a restore at the old addresses | All held. A mirror that was cut off finished an `unshare` 20 to 75 s after the cut healed |
| About 80 directed cases, many aimed at 32f8809b and 449483be | `--bytes`, `deny --everyone` after a restore, and prunes beside lost files held. No restore or prune deleted later work |

It put no load on the group, and did not try the package or systemd.

## Leads

- After a restore, a mirror whose copy keeps failing stops naming its later work at the first `share`. A small home's `newest` is empty, yet `mirror list` advises sharing it.
- A share that was unshared after the backup needs `--last-copy` to be unshared again. The error says that the intact folder lacks its files.
- A share was unshared under 0.5. After the upgrade, a stale folder undid another owner's fix and withdrawal, and exited 0.
- `mirror add --path` with a typo stays appointed if its wait fails, and a `prune` then advises `--last-copy`.
- After an upgrade from 0.5, `receive` can need `--folder`.
- A receiver and a suspended watch outlast an `unshare`, and publish into the next share of that name.
- After a server is replaced under its name, a mirror's `--bytes` must be raised for `NAME.removed-1`.
