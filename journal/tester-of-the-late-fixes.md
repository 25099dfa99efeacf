# A test of the late fixes

An independent tester ran a626cd24 as separate processes, and compared it with cfd53881's Python package, the build from before the fixes, and release 0.6. Each find showed in 3 of 3 runs, and its control passed. Other cases ran once.

| Part | Held | Found |
|---|---|---|
| Emptied folders | Emptyings seen by separate `--path` runs (2 stories); a folder moved behind a link | `empty-marks-vouch-for-lost-frames`, `next-task-cannot-link-its-folder` |
| Python transactions (12 cases) | Write options, `simplecache`, Arrow, nested blocks | `ended-task-blocks-all-transactions`, `another-tasks-end-delivers-nothing`, `own-object-cancels-anothers-write` |
| Rehearsals and `unshare` | A home moved by `mv`; a watch and a receiver across two unshares | `rehearsal-prunes-a-moved-homes-store` |
| `--wait` on a shared or adopted folder | 9 cases, with prunes, a kill and `put` | |
| Dry runs | 19 of 20 pairs exited 0 or failed together | |
| `grantor remove` | Repeated, also after a restart | |
| A receiver's stop | 4 stops amid a `put`, 2 with paused grantors: nothing forfeited | |

## Leads

- `mirror add` succeeds on an adopted original, and the file is unreadable once its owner deletes it.
- A dry run passes a team's delegation to a device outside the team.
- Objects that differ only in write options share a transaction, so one's rollback drops the other's file, with a warning. Release 0.6 delivers it.
- `get` failed when its only good mirror restarted: in 1 of 3 runs, and in 3 of 3 before the fixes.
- The scheduler's changes and cut-off on-demand mirrors were only read. So were the fixes for later work after a restore.
