# Last test of the last fixes

An independent tester ran 4c8e921f beside the session's first build and release 0.6, once for each case unless a count is given.

Found, both refusals: [deleted-shot-fails-a-revocation](bugs/deleted-shot-fails-a-revocation.md) and [edit-that-keeps-its-date-is-refused](bugs/edit-that-keeps-its-date-is-refused.md).

| Change | What held |
|---|---|
| 1c4bcf32 | 11 of 12 changes to a copy of a mirror's tree. Drafts are refused. Edits, moves and `--allow-revert` pass |
| 29b2b35f | 5 ways to put a link in place of a job's folder lost no frame. Watches were not tried |
| 4c8e921f | 12 capabilities in 3 histories ended alike from 0.5, from 0.6 and with no upgrade, after a leader was killed. Teams and leaves were not tried |
| eafb50b9 | The lagging mirror's script passes. A pinned grant of a link's earlier target ends beside a partial mirror, 3 of 3. A rehearsal's `unshare` keeps the real store |
| 675b8fea | None of 19 stories of transactions lost a file in silence |
| `get` and rclone | 6 updates with a cut or uncovered path, 4 by root and 3 runs of rclone were no worse. 02d0fb1e was only read |

The changed test in cfb6f617 is as strict as before, by reading. A mirror reports a complete copy only after `tend_earlier`, so `peer-2` has answered before it is stopped. Its copy can no longer pass for that of `peer-1`.

## Leads

- A worker's `with transaction:` commits a started transaction. The starter's later writes go out at once, and its rollback returns in silence. The first build and 0.6 raised.
- A replaced transaction's rollback raises for a file that was written through another filesystem object.
- A rehearsal's `unshare` beside a linked store exits with 6 until `mirror remove`. The earlier builds exit with 0.
- A link's advised `--allow-revert --path sh/latest` can be refused again, for lack of `--allow-shrink`. With `--path sh` beside it, the first refusal comes back.
