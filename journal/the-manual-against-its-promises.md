# The manual against its promises

After release 0.6, a review listed where the manual promised less than the brief (U), what 0.6 had weakened, dropped or added as a limit (D), and where pages disagreed (X). This is the outcome of each row at the end of the round of fixes.
The pages and the program's help were read. Only X21 was run. *Mended now* means that the page was still wrong or silent.

## Less than the brief

None of these was restored. Each is stated.

| Row | Subject | Where it stands |
|---|---|---|
| U1, U2, U3 | The 200 ms, among failures and in a storm | The promises, the README and the known issues |
| U4 | The full size has not run | Scale, and the README |
| U5 | One capability's rate | The promises, and Scale |
| U6 | A peer may hold 1,024 units | Reserves |
| U7, U12 | Mirrors, administrators, peers and hypervisors are trusted | The promises |
| U8 | What is no operation | The promises |
| U9 | A cut-off reader keeps its cache | The mount and the gateway. Each now asks a peer if no grantor answers |
| U10 | Old disks, a wrong `--vouch`, and restores | Grantors, Backups and the promises |
| U11 | A silent peer's units | The promises, and Operating |
| U13 | The fleet's crashes were kills, and its timings are void | Scale. The README says that they are void |
| U14 | No result for a deep tree, or for 10,000 revocations | **Mended now.** Scale has one run of each on one machine, and calls the first void |
| U15 | Following, hidden files and resumed downloads | The promises, and two known issues |
| U16 | Laptops need a relay | The README |

## Weakened, or added as a limit

*Only on its page* marks a promise that was narrowed after a failure and is not restored, and that the known issues lacked at this reading. The known issues now have a table of these.

| Row | Subject | Outcome |
|---|---|---|
| D1, D2, D3 | Reserves | By design. Reserves states each |
| D4 | `share` writes `.countdown` | Only on its page. Two of its effects are known issues |
| D5 | An emptied folder's files stay | Only on its page. The wrong deletions that remain are a known issue |
| D6 | With no lease a save waits 60 s | Only on its page. A file that this machine saves often is now published |
| D7 | A pause publishes half a file | Restored for a write that a watch saw. The rest is a known issue |
| D8 | A server's slow clock | [Restored](bugs/slow-clock-publishes-half.md) |
| D9 | After a restore each share is shared by hand | Only on its page. **Mended now:** Backups says again that `grant` can exit with 6 meanwhile |
| D10 | `--vouch` may need `--witness-gone` | Only on its page |
| D11, D12, D14 | A killed `get`, read-ahead, and `open` on a pinned mount | Not after a failure. Downloads, the mount and the changelog state them |
| D13 | One sixteenth for a device | Only on its page |
| D15 | A refused `stat` blocks going back | Only on its page |
| D16, D17, D18 | A stopped mount, 10 s for a call, and backlogs | Known issues |
| D19 | Three targets of the farm were dropped | **Mended now.** The scenario had kept them. Scale has them again, and says that two were missed |
| D33 | A deleted file with no hash can return | After a restore, a known issue. For files that were pruned before 0.6, only on its page |
| D34 | Moved files, passing links, and 1,024 withheld paths | Copies and links are known issues. The rest is only on its page |
| D35 | Unchanged folders made versions | [Restored](bugs/unchanged-folders-make-versions.md) |
| D36 | `rm -rf` beside a watch, and a frozen `share` | The first is a known issue. The second is only on its page |
| D37 | Free proofs after a missed revocation | Only in the promises |
| D38 | `revoke --path` and links inside a folder | Only on its page |
| D39 | A lost file and `newest` | A prune with `--last-copy` [now works](bugs/lost-file-stops-prune.md). The failing mirror is a known issue. See X16 |
| D40, D41, D42 | Cold starts, overload, thin links, storms and restarts | Known issues |
| D43 | A member that release 0.5 added | Only on its page |
| D44 | Writes | [The renewal](bugs/renewal-failed-a-members-put.md) is mended, and so are [disks that were seen](bugs/delivery-into-a-mount-point.md). Unseen disks and ACLs are limits of a new feature, in Writes |
| D45 | `run` | [Scripts as helpers](bugs/helper-script-is-missed.md) are mended. The rest are limits of a new feature, on its page |
| D46 | Portals and teams | Limits of new features. Portal has the half minute, and Teams counts no idle time across a crash |

## Dropped from the manual

| Row | Subject | Now in |
|---|---|---|
| D20, D21 | A group whose log is behind, and `grantor remove` | Grantors |
| D22, D30 | A removed device's invitations and connections | The guide to a contractor who leaves |
| D23, D24 | A power cut after `get`, and what `--delete` spares | Downloads |
| D25 | `unmount --check` of a dead mount | The mount |
| D26 | At most 16 unpaid fetches | Not restored. It is a known issue, with an expected failure |
| D27 | Metrics show no names, and who listens | Operating, and the promises |
| D28, D32 | Names, lists, commands, connections and a call's wait | Limits. The wait is given as a command sees it, which is 6 s |
| D29 | A damaged backup is refused, and a witness is made again | The witness is in Grantors. The backup was **mended now**, and `a_backup_that_is_cut_short_or_damaged_is_refused` tests it |
| D31 | Swapped folders, links and nanoseconds | Watching, and Shares |

## Pages that disagreed

| Row | Subject | Outcome |
|---|---|---|
| X1, X28 | The known issues lacked wrong answers | They list half files, joined versions and the shares of 0.4 |
| X2 | A backlog of 2 or 4 s | 4 s everywhere |
| X3, X4, X25 | Windows, reserves and `outstanding` | The README and Capabilities tell them apart |
| X5 | What the margin of `--passes` covers | **Mended now.** It is the larger of two margins, so it covers read-ahead, a killed `get` or a crash |
| X6 | Promise 4 | The README also says that it is not always met |
| X7 | Unchanged folders | Gone with D35 |
| X8 | A folder with no record deletes nothing | **Mended now.** The sentence names `--delete-unseen` |
| X9, X10, X13, X19, X26 | The help of `share`, `remove` and `put`, and exit 7 | The help agrees with the manual |
| X11, X12, X14, X15 | `get`'s own files, a watch's copies, `remove`, and "no count" | Reworded, and they agree |
| X16 | What `newest` holds | **Mended now.** Mirrors names lost files and restores |
| X17 | Which reads wait a minute | **Mended now.** Mirrors has the 256 KiB |
| X18 | `team:NAME` in the help of `mirror` | The help, which `grant` shares, says it only of a capability |
| X20 | Python hides no refusal | **Mended now.** The bold sentence points to its exceptions |
| X21 | A write under a capability for reading | `put` exits with 4, and Python raises EROFS. **Mended now:** Python's page says both |
| X22, X23, X29 | A restart's time, `--allow-old-folder`, and who revokes a failed grant | The pages say both halves |
| X24 | Which builds ran, and void runs | The README and Scale agree on `failures`. **Mended now:** Scale quoted `crowded-group` from [a fleet whose runs were all void](the-full-size.md#what-could-be-had), and did not say so. The journal gives no verdict for the runs of bb3d7ca1, from which Scale has its quarter |
| X27 | 0.6.0 was called unreleased | The changelog has it as a release |
