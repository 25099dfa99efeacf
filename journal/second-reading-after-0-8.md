# A second reading of the tests that changed after release 0.8

A model that wrote none of the changes read each removed or changed line of the existing tests, checkers, models and simulations from cecff115 to 2649e9ac. It also read the new tests that run processes, for races. The judgments are model-labelled. Nothing was built or run, so the mends are untried.

*Follows* means that the test follows a deliberate, documented change of behaviour, and asserts the new behaviour as strictly.

## Verdicts

| Test | Change | Verdict |
|---|---|---|
| Storage: `a_missing_file_is_noticed`, `purged_segments_*` | They overlook every empty file, where only three are meant | Slightly **eased** (1) |
| Storage: the crashes of a busy disk, and the unit test of resting previews | The checks of previews went [with their writer](taking-previews-out.md). Same seeds and mix, and hints are now checked | Follows |
| Storage: `every_flipped_bit_*` | With a witness, the last frame must be damage too | Stricter |
| The simulation; `slow-sync.c` | The 6 seeds in 19 that had previews now lose every waiting write. The others still crash in mid-write | Follows |
| The search of recovery's states | Adds crashes. Earlier searches have none, and keep their bounds | Stricter |
| Ledger: `format3`, `formats_since_4` | Format 9 keeps its pinned digest, and format 10 gets one | Stricter |
| Grantor: `late` | Passes over messages that are no reply. Two more commands | As strict |
| The fault audit's `rolling.py` | Leaves out the steps about the invented command, but only when it rolls to a real release | As strict |
| `history/tags` | A date in the future is refused, which is asserted. A version's date takes its place | Follows |
| `mirror_upkeep/granted_versions` | `mirror add` must exit with 6, and name the version | Follows |
| `writes`: `mod`, `faults`, `leftovers` | Readers' grants are revoked before a hidden file must go. Two assert that it stays until then. In `leftovers`, [a prune deletes it](deleting-needs-proof.md), and not the sweep | Follows |
| `writes`: `replacing`, `turns`, `edits`; `editing/submitting` | Their set-ups avoid new refusals, which `writes/unshared` and `editing/disks` assert. Same assertions | Follows |
| `publishing/held_files` | The partial copy that passes has half of the files, not one. Same refusals | Follows |
| `portal`: `notices`, `folders`, and the ignored upload of 5 GB | More cases and phases, and a gesture of its own for full screen | Stricter |
| `mount`, `render_jobs` | They find the janitor by its name | As strict |
| Unit tests of `spill`, `plan`, `turns` and `inodes`; the client's world; the fixtures' writers; `next-release.py` | New signatures, cases and format numbers. Old recordings are untouched | As strict |

No script of `scripts/known-bugs` was deleted or changed, and three were added. Nothing changed in `scenarios/`. No existing test became ignored or skipped. Of the new ones, one long search is ignored like its neighbours, and one is expected to fail, for [an open bug](bugs/wget-respells-the-links-own-folder.md).

## Mends

No new test that runs processes sleeps for a fixed time. Items 2 and 3 may still fail on a crowded machine.

1. `files_with_data`, at `crates/storage/tests/store.rs:56`. A purged segment or a replaced snapshot that was emptied and not removed would pass. Overlook an empty file only if its name starts with `preview-`.
2. `scripts/known-bugs/writes/refused-submits-fill-the-server.py:22`. Five times, it must see a staged file and stop the submit before 30 MiB have crossed loopback into memory. If it is late once, its set-up fails, and the runner does not replay that. End the wait also when the submit has ended, and count only the rounds in which hers was refused, until there are five.
3. `tests/cli/bounded_growth.rs:81`, less likely. The limit is two thirds of the run's own peak, which may fall when a starved writer keeps less in flight. The recorded figures are 29 MiB with the fix and 54 without, so the margin may be only 7 MiB. If it fails, compare with a fixed size between those that this test gives with and without the fix.

## Changed after that reading

The full tests of the merged fixes failed in these places. Another reader then judged the changes.

| Test | Change | Why |
|---|---|---|
| A link's pass and the guide's wget | **Eased:** it also fetches each folder's checksums. One case keeps the old workload, as [an expected failure](bugs/link-pass-pays-for-two-wgets.md) | wget used to fetch them, and throw them away. It now gets a bare list, while a pass still pays for checksums. So a pass can pay for two runs of wget alone over many small folders |
| Digests of a mark | Expected under format 9 as well as the newest | Grantors of both releases compare them during a roll |
| The starved follower | Two more assertions. **Eased as an expected failure**, since any of the three now meets it | [Its expected failure once passed](bugs/starved-grantor-slows-its-peers.md) |
| The store's files | Overlooks only the empty previews | The reading above |
| The script of refused submits | Counts five rounds that overlapped, of up to 20. Its set-up is **slightly eased**, and its verdict is not | One late look lost its verdict |
| Cycles among files | **Eased:** the client's known cycle gains `joint`, and the model's `recovery::disks` | Nine new cycles were broken. These two were not |
| Rot on exFAT | Deleted with [the fix that it tested](bugs/rot-with-a-new-stamp-is-published.md) | That fix refused an ordinary overwrite |
