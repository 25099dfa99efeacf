# Trying mirrors, prunes and waits from both sides

[Wanted versions](wanted-versions.md) and [a farm's waits](mirrors-of-a-farm.md) were tried on real processes by a tester who wrote neither. There were 28 scenarios, most run once, on a crowded machine.

## What was tried

| Trial | Result |
|---|---|
| A pinned child of a following capability, 20 versions missed; the same, renewed, with the mirror killed | Its file stayed |
| 15 grants that raced a `prune` | 4 were issued, and each was read |
| 12 prunes killed together with the mirror | All 6 granted versions were read |
| A mirror narrowed before a `prune`, away during one, or publishing; former publishers that prune; `unshare` with a job's folder gone | Nothing was lost |
| A full disk, an absent disk, another key's store with new inodes | Exit 6, and nothing was lost |
| `get --delete` in an adopted folder | Refused. Its sparing of files elsewhere was not tried |
| A job's `--wait` with no mirror, an on-demand one, or one of other paths | [Exit 0, and the frames were lost](bugs/wait-passes-with-no-mirror.md). Mended |
| `prune` of a watched share with no mirror | [It took a granted file](bugs/prune-takes-watchs-copy.md). Mended |
| A spent grant whose files nobody has | `prune`, `mirror verify` and `--wait` pass |
| The same, and its publisher is off | `mirror verify` exits 6 and names the capability |
| The same, and its publisher was removed with the only manifest | `prune` exits 6 after 10 s and names the capability. It passes once that is revoked |

Jobs then published for 35 s, two at a time on each owner, and deleted their folders after exit 0, beside a `prune` every second. No confirmed frame was lost in any run.

| Waits that succeeded | Before | After the first mend |
|---|---|---|
| One owner | 49 of 49 | Not run |
| One owner, the mirror killed every few seconds | 39 of 43 | Not run |
| Two owners | 25 of 49 | 65 of 66 |
| Two owners, with kills | 24 of 51 | 63 of 68 |

The rest met a mirror that was down, or [one that had missed the offer](bugs/overtaken-wait-needs-the-offer.md).
With two owners, at least 3 of 43 prunes exited 6 with "this device keeps files that may be the last copy". That was not traced, and has no script.
A former publisher is a mirror, so while it is off, every wait, `prune` and `mirror verify` exits 6 until it is removed as one. That was left.

## When a file with no mirror fails a wait

| Option | Verdict |
|---|---|
| Always | Built first. About 50 tests had failed when the run was stopped, and those that were read wait on a whole folder with no mirror, or with mirrors of a part. Users' scripts will too, and that folder is not about to be deleted |
| Never, with a note | A job's script reads only the exit code |
| **With `--path`, and otherwise a note** | Kept. `--path` is what marks a job's folder in the rule of publishing too. A job that shares a whole folder must still see to its mirror |

`put --wait` is left out. Its files are synced on the receiver, and the error would name a file to a writer that may not list.

## Second reading of changed tests

| Test | Verdict |
|---|---|
| The random archive's doubt of a half-rotten text | Sound. It withholds only a confirmation that the mirror could not know to be false, until a verification passes |
| Its allowance for a granted version | Too wide: any one version without a source excused a refusal about any other. The refusal must now name such a version |
| The tests that hide a manifest from a new mirror; the copied store; the stale folder's note | As strict. The last no longer checks an exit code, but the test reads the files afterwards |
| The ledger's `may_copy`, in place of the list of missed versions | Stricter, as it tries the command. The assertion that was reversed is the new rule, with its bounds |
| One file through many mirrors, moved to the simulation | Stricter in its bound and its lack of retries. On real sockets that load no longer has a bound on bytes |
| The deleted regression seeds | They no longer found their bugs. Planting those bugs is stricter |
| Planted bugs | Each is still caught once, as before. Three that seeds had to catch now rest on a story, so nothing shows that the search would find them |
| The runner of expected failures; the fault audit's `.countdown`; nextest's threads | Stricter, the same, and only scheduling |
