# What the fixes after release 0.4 cost, and what was left

## Timed

[Performance](performance-before-one-pipeline.md#this-release-beside-04) has the timing of the last code. Two earlier ones were made in the same way.

At 13e085d7, by the medians, `share` took 12 to 14 ms longer than in release 0.4, `grant` 3 ms, and `get` 6 to 7%. Reads and refills did not change.
At 562bbeb9 `share` was 15 to 19% and `get` 4 to 18% slower in two turns. In the third the host was busy, and they were 62% and up to 46% slower.

## By design

| Area | Cost |
|---|---|
| Units | Beside one frozen peer a leaf has 14 units a refill, not 16. A read that is truly exhausted can wait 400 ms. A delegation whose units are on a silent peer is refused after 2 to 3 s |
| The link | While a commit is 200 ms overdue, each peer pings each grantor five times a second. `join` at grantors that are all frozen, or give no answer at all, takes two minutes |
| Routes | An answer looks at up to 16,384 items, not 4,096. A true "window held" takes about 3 s, as a second peer must agree. A peer whose relay vanishes holds begun replies' units for 60 s, not 10. Beyond eight, a miss that is given up can cost a unit |
| Mirrors | A store with a limit is measured twice for each version. Verification also reads earlier versions' files. `unshare` syncs each file of the copy that it counts on, and has each mirror list its store. A repair delays a mirror's next version. A mirror whose disk is unmounted copies nothing. One that is off holds up the next `share` after an `unshare`. `grant` asks one more question. A repair whose source is off adds to the audit trail, down to once an hour |
| Publishing | A sole mirror that is off or full holds up `share`. After another owner's version, changed paths are looked up in earlier versions. A new owner's first `share` took 4.3 s to search 200 at a mirror, and its next 0.5 s. On exFAT and sshfs a plain `share` reads every file. A watch writes recent states to up to a quarter of the free disk. A copy of a project must be shared once before a job's work is edited in it. An owner's mirror keeps up to 8 MiB of traces of what it pruned |
| Readers | `get` asks the grantors one more question. A mount's `open` waits up to 1 s for a file that changed within a second at one size. `--passes 1` grants up to 6.7% more. Each following capability that is used leaves a small file in the home |
| The gateway | Another user's tools need `--allow-other` |
| Python | Each cached or copied file is synced. A caching layer over Countdown becomes a subclass, and the package looks at the stack to know zarr 2. `cat_ranges` raises by default |
| Restores | Each publisher must be named in `--trust`, or it loses its shares |
| Owners | A top-up ends with its owner's role, and a capability that has spent part of it is revoked. A copied project with several owners must be shared once before others' files are edited in it |

## Leads, from reading alone

- A connection that cannot take one reply in 60 s is cut.
- A delegation to over 512 holders that reserves nearly all of a busy parent can be undone and repeated several times.

## Tests that failed under heavy load

Each passed in other runs. The load was 140 to 380 on 32 cores.

| Test | What is known |
|---|---|
| `a_replica_whose_snapshot_was_taken_among_several_sweeps_works_after_a_restart` | A command was refused as overloaded. [Traced and mended](bugs/large-command-called-overloaded.md) |
| `a_file_that_only_the_publisher_has_passes_through_one_of_many_mirrors` | The publisher sent the file nearly twice. [Starved mirrors are left for the publisher](bugs/stalled-mirror-fetches-twice.md), and the test now tells such a round apart |
| `mergers_are_back_at_work_two_seconds_after_an_overload` | Once, not traced |
| `a_copy_that_leads_from_elsewhere_yields_to_the_one_at_the_members_address` | Once, not traced. It then passed 40 times of 40 |
| Three tests that strand units on a killed peer | Their set-up raced a pause against the peer giving its spare units back, which it does when the reader hangs up. It could lose 250 times in a row. The reader now stays connected |
| Six of the command line's tests, within a minute | Five said "Resource temporarily unavailable". Another user of the machine had just started 400 processes, and it has 32,768 thread ids |
| Two tests of `unshare` | Exit 2 beside another copy. [A slow sync](bugs/unshare-refused-on-a-busy-disk.md) gives just that, and is now waited for |
