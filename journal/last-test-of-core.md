# A last test of the core, at 655e7811

An independent tester found six bugs, all in how `revoke --share --path` follows symbolic links. Release 0.6 has them too.
Five leave a grant live: [one](bugs/unheld-path-hides-a-later-link.md), [two](bugs/unmirrored-link-keeps-its-target.md), [three](bugs/returning-mirror-serves-a-links-target.md), [four](bugs/split-mirrors-cut-a-chain-of-links.md), [five](bugs/frames-behind-a-link-stay-granted.md). [The sixth](bugs/revoking-numbered-folders-ends-other-grants.md) revokes too much.

| Trial | Size | Result |
|---|---|---|
| 11 recorded fault runs, two of them with teams, links and deliveries | 395 faults, 2.1 million reads, 1,971 receipts | No count or receipt was passed, no revocation undone and no byte wrong. The worst leak was 48. Six passed every check. Five missed the 200 ms at loads of 63 to 135, and three of those had waits of 3 to 4 s |
| A second checker of counts, receipts, leaks and revocations | 12 records, 3.4 million reads | All held. It had no planted faults |
| Commands for teams, links, renewals and endings against a model, with kills and pauses | 111 faults, 375 endings, 8,134 reads | All agreed |
| Spellings of frames in `access`, `delegate` and links, against listings | 220 grants, 468 questions | All agreed |
| Paths on the publisher and on another owner; `--passes 1` against `get` | 337 paths, and 24 large lists | Every pass was paid for. Frames behind a link differed, which is the fifth bug |
| `delivered` rows | 500 downloads, 32 at a time, and 4 across renewals | One row each |

**The failures of `receipt_figures` and `audit_figures` are the checker's.** In `whole` 23001 a receipt had 119 units: 48 of the revoked id, and 71 of the 89 that its renewal had left at peers. `credit` 24003 had 57 and 55.
The manual says that a receipt counts those. The checker follows renewals only onward, so it must also cover the earlier ids and their trees. Both records pass the second checker, which does. The first checker is unchanged.

## Leads

- In `all-new` 24010, just after a power cut and a peer's kill, one read of a replaced version waited 5.4 s and ended as `NoPeer`. The waits in `sweeps` 24004 were not traced. Those in `peer-disks` 24007 fell beside slow publications.
- `revoke --path` of a deleted link spared a following grant of its last target, while another grant named the link.
- `revoke --path` of an unwritten name behind a link revokes its write grant, but exits with 3.
- For paths that are named one by one, `--passes` gives up to twice as many reads on another owner as on the publisher.
- The change to quotas in 26e3e12c was only read. Changes of members were played in one run.
