# An independent tester of the core, at cfd53881

It found four bugs: [an overtaken delivery](bugs/overtaken-delivery-is-refused.md), [a former owner's top-up](bugs/former-owner-keeps-own-top-up.md), [forfeited writes](bugs/stopped-receiver-forfeits-writes.md) and [a team's leaves](bugs/second-delegation-denies-a-team.md).
Outside the controls, no count or receipt was passed, no revocation undone, no byte wrong and no confirmed file lost.

| Trial | Size | Result |
|---|---|---|
| 11 recorded fault runs, seven or more with five grantors. Four had partitions during changes of members | 523 faults, 2.1 million reads, 57,460 units of teams and links, 1,440 delivered files, 2,903 receipts | Seven passed, and the worst leak was 58. Two showed the overtaken delivery. Two missed the 200 ms in calm, at loads of 46 and 74, which was not traced |
| Killed and concurrent changes of members, under partitions, restarts and lost witnesses | 215 rounds, 481 kills, 329 revocations | The group always came back |
| Random renewals, readmissions and endings, after which a cut-off reader drains a cut-off peer | 139 receipts of plain grants, teams and links | All held, and 24 were met exactly. Two more histories were void, as the script gave `owners` a `--wait` |
| A team's writer is revoked while its receiver is cut off, stopped or killed | 19 rounds | Nothing was published after `--wait`. Two showed the forfeited writes |

The checkers can fail. They caught all 84 and 19 faults that were planted in records, and a wrong `--vouch` failed `revocation_stays`.
The draining checker failed release 0.6, which served 48 reads after a receipt of 0. It also failed 2 of 12 receipts when each was lowered by one.
A faster load did not make the studio's checker tight: one run leaked nothing. The draining checker holds its reader back until the receipt, and cuts that reader off too.

Leads:

- 148 steady reads were refused under overlapping faults, in one run with five grantors. No check failed for them, and they were not traced.
- `grantor remove` of a mistyped whole key exits with 0, and the grantor stays.
- `revoke --share --path` of an unwritten name inside a write grant revokes that grant, but exits with 3.
- `renew` of a link beside a healthy peer lost 12 of its 25 unspent reads. `audit` of a renewed grant's new id shows none of its earlier reads.
- `grant --dry-run` passes an unknown holder, and `delegate --dry-run` a count that is too large.
- `owners --remove --keep-grants` keeps a write grant, which docs/writes.md does not say.
