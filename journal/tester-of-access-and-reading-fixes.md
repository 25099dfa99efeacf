# An independent test of the fixes to access and reading

It covered 8a9b25d7, 49f277e8, eeceaf76, 20c43277, f0cc638b, c6539423, 416ca2a7 and 5e67e84e, in a build of eeac5c1c. It found nine bugs, whose scripts are in `scripts/known-bugs/clients`.

| Tried | What held |
|---|---|
| One upgrade from 0.6 | A removal ended a leaver's owner's renewed grant and top-up. `revoke --path` ended a `--pin` child. A left share was charged to the next granter |
| `revoke --path` over 40 pinned versions, also at a full quota | Exit 0 within 0.6 s |
| `owners --remove` beside 418 additions by the same device | 53 of 53 succeeded, within 0.5 s |
| `revoke --holder` with each grantor paused, and an old leaf's id after a renewal | 4 of 4 succeeded |
| Grants and links of frames beside folders, with negative frames, `--follow` and `--passes` | 9 of 10 left the folder out |
| Pinned `get --replace` in an owner's copy, a kept file, new times on FUSE | Nothing was lost or published, in one play each |
| `unmount --check` with steps, no padding, a folder for each frame, and `.jp2` | 4 of 4 exited 7 |
| Over 1,200 DuckDB queries and 60 Arrow reads | No wrong sum |
| rclone with 16 odd names, and 2,500 files through a gateway | All arrived |
| 82 commands of six kinds, stopped for 25 s | All exited 0 |

## Leads

- Each was seen once. `unmount --check` exits 0 for a grown sequence whose names have the number twice, as `f3_3.exr`.
- An update makes a file of mode 444 into 644, though docs/get.md says that it keeps its mode.
- On FUSE a `touch` makes a fetched file the user's, so `--delete` leaves it, with a note.
- A remover that once was an owner through the leaver loses the grants that `--keep-grants` had kept. The receipt only counts them.
- Not played: the names of 590ec53e, a mount across a restore, the lender's retries, and long playlists.
