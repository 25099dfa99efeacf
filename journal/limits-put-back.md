# Putting eased limits back

A review of the history listed tests that had lost a limit, mostly because a loaded machine could not keep it. This is what became of those about grantors, links, mirrors and the simulation. The numbers are the review's.

## Put back

| Row | What was lost | Now |
|---|---|---|
| E1 | A read beside a mirror's stuck copy had one try | `a_miss_does_not_wait_for_a_mirrors_own_copy_*` in the simulation: the real cache, a copy that never ends, one try, and a limit of 0.9 s. With the mend taken out it fails after 2.1 s. The test of real processes keeps its four tries, and its one failure stays unexplained |
| E17 | A miss at a cut-off mirror had 0.9 s | `a_miss_at_a_mirror_that_is_cut_off_*` in the simulation: the real mirror, reader and grantors, 8 seeds, the same 0.9 s, for 1 byte and for 1 MB. With three mirrors, which the old script did not play, it [found a wait of 1.57 s](bugs/cut-off-mirrors-hold-a-miss-together.md). The slow fetch stays with the client's test, as the simulated network has no rates |
| E18 | A follower behind cut-off mirrors had 4 s, and real mirrors | **In part.** The simulation cannot run the script's four full mirrors. `a_follower_behind_a_cut_off_mirror_*` has the 4 s with one on-demand mirror. With three, one seed took 6.2 s, by the same bug. That is mended, and the deleted script, with its four real mirrors, then took 3.2 and 2.3 s in one run. Like the script, it also accepts that another copy is stopped: a first version did not, and failed on the set-up's former publisher |
| E20 | The first command beside an emptied grantor had 0.5 s | `the_first_command_waits_for_no_replay_*` in the grantor's `comeback.rs`: 0.5 s on the paused clock, where replaying the log takes a second or more |
| E21 | A majority with a newcomer had 8 s, on real processes | The simulation's story has the 8 s. `tests/cli/hosts.rs` already played it on real processes, with no limit |
| E25 | The checker believed a request that called itself free | It keeps what each holder has paid to see, and fails on a free reply that shows anything else |
| E25 | The operator helped a member that reported no trouble | It helps only one whose status does |
| E26 | The seeds that had found bugs | All 15 are played again. They have other histories now, so they add little. The search for planted bugs is unchanged |
| E27 | A pruned folder behind a link, and a narrowed mirror's refusal | `a_pruned_versions_folder_is_known_by_its_files_*` has the first, on a real store of 0.5. Forging that folder in `old_store_behind_a_link` failed two tests, as no record there names its files. `a_narrowed_mirror_refuses_its_former_paths_once_it_has_pruned` has the second **in part**: until a prune, a store by hash serves the bytes that it has |
| The farm | [Its load was changed after it failed](confirming-a-loan.md#a-test-whose-load-it-changed) | It grants by the client again. See below |

## The farm

With the set-up put back, seed 1 has 0.015% of its reads late, against a limit of 0.1%. It had 0.131% when it failed. **Nothing was mended for that:** other changes gave the seed another history. Seeds 2 and 3 have 0.077% and none.

A table of each job's worst wait, for each quarter of a second, shows where the late reads are. Single jobs have spells of 300 to 800 ms during the first 2.5 s, while the caches fill, and the other jobs have none at the same time. So it is that job's units or homes, and not the grantors. The test begins to count at 2 s, and fails if such a spell comes late. The lead is that one slow miss keeps a job's folders to one home, and so to 20 units. That was not traced, so an unrelated change can make the test fail again.

## Not changed

| Row | Test | Why |
|---|---|---|
| E2 | The artist's laptop | The old test forbade a right failover. A story of the scheduler already has the exact counts |
| E3 | The slow laptop | It fails by [an open bug](bugs/stalled-mirror-fetches-twice.md), and needs a network with rates |
| E4 | One fetch for many mirrors | Its simulated bound is 1.01 times the file with no second try, where the old one was 1.5 with up to 20 |
| E5 | Misbehaving members | Its subject is real processors and sockets. The refused read was not traced |
| E7 | Mergers after an overload | It was never eased. It passed 12 runs of 12 at a load of about 170. Its one failure stays unexplained |
| E19 | `revoke` behind a crowd | The wait was in the kernel's backlog, which has no simulated clock. The limiter's test counts the crowd's turns on real sockets, and nothing times the command |
| E30 | A join's first ping | The later ping is a rule, and is asserted exactly. A new story adds what the rule must keep: a join at a frozen grantor ends at another after 3.1 s |
