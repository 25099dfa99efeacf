# A file that is fetched back from an earlier version is not published

Area: publishing. State: fixed.

## Found by

A tester who used release 0.7 as a studio would, from the manual alone.

## How it showed

A shot is deleted by mistake, and fetched back into the folder with `get`. A watch never published it, and after a prune no mirror had it. `share --path SHOT --wait` exited with 0. So did going back to a good take as `get` advises. The only sign was "this folder is behind at X; the share keeps its own".

## Cause

`get` wrote the earlier take into the folder's record as its base, over a row that knew of the later version. The file then looked unchanged, and the share ahead.

## Fix

A fetch never takes the record back in time.

| The fetch | The row |
|---|---|
| Is an owner's, of a version before one that the folder has seen | Stays, and notes the fetched file. That is then the user's change, as if it came from a backup |
| Is a mere holder's, who is not told the version's number, into a folder that has been shared | Has the fetched file, and notes the one before. If the share still has that one, the fetch went back |
| Goes into a new folder, or is a job's input | Is written as before |

The usual rule then publishes a folder's undoing of its own change, and refuses that of another device's. In the last row, `share` exits with 2 if all the files under a `--path` are earlier takes, or if the folder has nothing but what it fetched from an earlier version. The note for a folder that is behind now says that nothing was published there, and what to do.

These were worked through, and dropped:

| Option | Why not |
|---|---|
| Always ask | A watch publishes a large shot's first files before `get` records them, so the outcome would rest on a race. And `cp` from a backup needs no option |
| Record no fetch of an earlier version | A job is given a pinned version, which is often no longer the newest. A colleague's fix of its plate would be a conflict |
| Exit with 2 whenever a folder is behind | That is every day's state of a second owner |

It costs three things. `get` of a whole earlier version brought back every file that the folder had deleted, which [is now refused](fetch-of-an-earlier-version-undoes-work.md). A holder's fetch of a change that somebody then takes back is refused, where it was only behind. And `share --path` of a shot that is wholly outdated exits with 2.

## Test

`tests/cli/publishing/putting_back.rs`. The tester's three scripts showed on release 0.7, and passed after the fix. The random show of folders demands exit 2 for each `--path` that has only earlier takes.
