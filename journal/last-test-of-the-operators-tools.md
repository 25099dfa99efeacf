# The last test of the operator's tools

An independent tester played 655e7811 and releases 0.6 and 0.5 as real processes, for 25 minutes. Most cases ran once with an upgrade in the middle and once on a single release, and the results were compared.
Its eight finds are in `bugs/`, and each needs something that release 0.6 stored. In two, a group that stays on 0.6 does better. Seven of the scripts need 0.6 in `OLD_PROGRAM`, so CI skips them.

| Tried | Result |
|---|---|
| About 95 directed cases: downloads, receivers, links, caches, job folders, excludes, inner disks, adopted and linked stores, restores, and going back. About 30 also began on 0.5 | The eight finds. Every home and record opened, and a cut `get` and `put` resumed |
| 7 upgrades of grantors: a missed replacement, an empty disk, a new address, kills in recovery, `--vouch` | Each group came back |
| 10 random histories of 75 steps on grants, roles and teams | The same exit codes and states as with no upgrade. `audit`, `access` and `tree` printed the same before and after |
| 16 random histories of 24 steps with two owners, prunes and restores | No pinned version was wrong. With and without the upgrade, 12 were the same, and 4 parted at a `get` that 0.6 refuses |
| 8 upgrades with kills of the starting mirror, and then of a mirror, leader or publisher amid a `prune` | The mirror alone gave every byte of each pinned version |
| 8 cases for 624c96d0 and 3 for 8b55542c. A killed restore, and a backup to a full disk | No confirmed file left the share |
| 51 commands with `--json`, on 0.6 and on the new program | Every exit code, key and type of 0.6 is still there |

It put no load on the group. It did not try the package, systemd, or real rot for 6fa0d797.

## Leads

- While a late owner has not answered about its old exclude, a `put` to its receiver exits 2 and advises another name.
- After an upgrade from 0.5 and a restore, a sole owner's usual `share --path` exits 2, and advises repeating it.
- After an upgrade from 0.5, `--unexclude` was refused for a file that two owners had shared unchanged.
- By reading, `prune` hashes none of a publisher's files that lie in its own store or on sshfs.
- Each other rule behind `replays_format7` may leave a case like these finds.
