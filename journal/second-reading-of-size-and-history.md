# A second reading of the tests changed for size, sites and history

A reader who wrote none of them compared the tests, checkers and scenarios before and after, from "Hold a turn even if no thread is left for its heartbeat" to "Show that one job can starve after a third of the mirrors die". Nothing was run for this. New tests were read only where they replace an old one, and the portal's were not read.

## Weaker

None of these hides a broken count or leak.

| Where | What it no longer shows | Way back |
|---|---|---|
| The lab's `checks/credit.rs` | It excuses 48 units, and half of the count, for each *election* that a crash is near. The old rule took the lesser of crashes and elections. So one crash before two quick elections may now cost 96, where the manual says 48. In every other way it is much stricter | Done: a crash counts at one election only, and a test holds it to 48 |
| The scheduler's story of a far, slow path | It asked for 16 connections on any such path. It now asks for one, unless the peer reports loss. So a path that shapes each flow gets no more connections, and no scenario has such a path. The test follows the product | A scenario with a rate for each flow |
| The lab's `bench refill` with a flood | A mirror now asks for the routes that the agent asked for, and mirrors get eight sources. That is truer, but lighter, so its figures do not compare with earlier ones | Say so beside the figures |
| The simulation | One seed in eight now pulses. It came from the four in eight that had the product's own setting | Take it from the seeds that force mergers |
| `random_show/owners.rs` | After a watch was killed too soon, `share` gets `--allow-exposure` at once, even if every owner has published. That branch is rare, and harder to enter than before | Try without the option first |
| Two tests of full grantors in `link.rs` | They set the limit on connections themselves, so they no longer fill the default one. A story no longer asks that the refusal give the number | |
| `tests/cli/windows.rs` | It showed that a job outlives the revocation of one window. That [is now refused](faults-among-windows-and-previews.md), and the test expects the refusal. **The reader made this change, so nobody else has read it** | |

## The product's rule changed, and the test is as strict about the new one

- `a_return_to_the_bytes_from_before_an_update_is_an_edit` needs `--allow-revert`, and asserts the question first.
- Links and emptied folders can be deleted by `submit`. The receiver's rule keeps all its old assertions.
- The deleted link's target and the locked record expect a question, where their expected failures wanted the effect. Until the owner runs, the link's target can still be read.
- `audit --mirrors` in the test of on-demand mirrors. A record of 0.7 is marked in `old_fetches.rs`.
- `too_fast` in `scripts/sites` uses windows, with the same 2 s.

## As strict, or stricter

- **The fault audit:** leaks of writes come from inotify, for every job. The excuse for a flood's folders reaches only the new third flood. `exports_work` is new, though it excuses one open bug by its words. The last copy must come from an export.
- **Credit:** the simulation's `losses`, and the budget's histories and stories.
- **`crowds.rs`:** the floors of 90, 65 and 85% became 95, 95 and 90.
- **The store's random crashes** keep the old mix, add one with previews, and check the order of acknowledgments.
- **`quiet.rs`** now bounds the pings at followers too. The fleet's two old tests keep their shapes and limits.
- **The device's cache** looks for clear text before the revocation, since the purge would leave nothing to look at.
- **The guide of two artists** checks the owner's file at the same point of the story.
- **Rot** moved from an expected failure to a test with three cases. The script now shows the case that remains.
- **The lab's slow disk** holds each sync for as long as before.

Eighteen expected failures were deleted as mended. Twelve were matched to new tests by their subjects, but their steps were not compared.
