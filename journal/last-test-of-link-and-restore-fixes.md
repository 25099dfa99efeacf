# The last test of the fixes to links, restores and grantors

An independent tester ran 4006a158, beside the build from before those fixes and release 0.6. Each find showed in 3 of 3 runs, and its control passed in 3 of 3. All else ran once.

| Fix | Found | Held |
|---|---|---|
| 8ce82784 | [A lagging mirror misleads a revocation](bugs/lagging-mirror-misleads-a-revocation.md) | 21 grants and delegations of frames among 7 kinds of link. Over 30 revocations, with chains, pinned versions, and partial and on-demand mirrors. 6 delegations after a cut |
| 95e373cd, d6c4d1e4 | [A former home prunes the store](bugs/rehearsal-in-a-former-home-prunes-the-store.md). [`unshare` counts a copy that stays](bugs/unshare-counts-a-copy-that-stays.md). Refusals of [a dismissed mirror](bugs/restore-refuses-a-dismissed-mirrors-store.md), [after the manual's step](bugs/deleted-home-record-comes-back.md) and [after a rehearsal](bugs/rehearsals-store-refuses-the-real-mirror.md) | Later work in a store that stayed behind outlasted a `prune` and an `unshare` |
| 2f78b3bb, 30f45cc4 | [A later folder is refused](bugs/restore-by-0-6-refuses-a-later-folder.md) | The old receiver ends, and `receive` works again. An ended exclude asks first, also with `--path` |
| 4b9ee9f7 | [An old sole voter undoes a revocation](bugs/old-sole-voter-undoes-a-revocation.md) | 5 rounds of growing to two and shrinking to one, with kills. `status` names the rival, and emptying its folder mends it |
| bea7a832 | | Founding, failover, a restart of all, shrinking, moving and growing, through proxies with round trips of 0, 80 and 300 ms. Idle links did not redial |

## Leads

- At a round trip of 600 ms, `grantor add` exits with 6 and says that no such grantor answers. The earlier build does too.
- After a restore by release 0.6, the first `share --path` of a folder that equals the backup exits with 2. So does release 0.6, but the earlier build passed.
- While a store of another group holds later work, `mirror list` does not name the record to delete.
- A grant of frames keeps a stray folder if all its other frames are dangling links.
- `access` exited with 0 and omitted a holder where `revoke` of the same chain of links exited with 6. Its notes were not read.
- Not tried: packet loss, since the kernel has no `netem`, and the ping of a spare path.
