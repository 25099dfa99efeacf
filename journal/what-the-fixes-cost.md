# What the fixes after release 0.4 cost, and what was left

Nothing here was timed against release 0.4. These follow from the designs.

| Area | Cost |
|---|---|
| Units | Beside one frozen peer a leaf has 14 units a refill, not 16. A read that is truly exhausted can wait 400 ms. A delegation whose units are on a silent peer is refused after 2 to 3 s |
| The link | While a commit is 200 ms overdue, each peer pings each grantor five times a second. `join` at grantors that are all frozen, or give no answer at all, takes two minutes |
| Routes | An answer looks at up to 16,384 items, not 4,096. A peer whose relay vanishes holds begun replies' units for 60 s, not 10. Beyond eight, a miss that is given up can cost a unit |
| Mirrors | A store with a limit is measured twice for each version. Verification also reads earlier versions' files. `unshare` syncs each file of the copy that it counts on, and has each mirror list its store. A repair delays a mirror's next version. A mirror whose disk is unmounted copies nothing |
| Publishing | A sole mirror that is off or full holds up `share`. After another owner's version, changed paths are looked up in earlier versions. A new owner's first `share` took 4.3 s to search 200 at a mirror, and its next 0.5 s. A watch writes recent states to up to a quarter of the free disk |
| Readers | `get` asks the grantors one more question. A mount's `open` waits up to 1 s for a file that changed within a second at one size. `--passes 1` grants up to 6.7% more. Each following capability that is used leaves a small file in the home |
| Python | Importing the package replaces six methods of fsspec's caching layers, and it looks at the stack to know zarr 2 and pyarrow |

## Leads, from reading alone

- One lying peer can call a file a folder if it is read without a listing. A kill between a listing and its check caches it unchecked.
- A connection that cannot take one reply in 60 s is cut.
- `--bytes` does not count the library's records.
- A delegation to over 512 holders that reserves nearly all of a busy parent can be undone and repeated several times.

## Tests that failed under heavy load

Each passed in other runs. The load was 140 to 380 on 32 cores.

| Test | What is known |
|---|---|
| `a_replica_whose_snapshot_was_taken_among_several_sweeps_works_after_a_restart` | A command was refused as overloaded. [Traced and mended](bugs/large-command-called-overloaded.md) |
| `a_file_that_only_the_publisher_has_passes_through_one_of_many_mirrors` | The publisher sent the file nearly twice. [Starved mirrors are left for the publisher](refusals-and-stalls-left.md) |
| `mergers_are_back_at_work_two_seconds_after_an_overload` | Once, not traced |
| `a_copy_that_leads_from_elsewhere_yields_to_the_one_at_the_members_address` | Once, not traced. It then passed 40 times of 40 |
| Two tests of `unshare` | Exit 2 beside another copy. [A slow sync](bugs/unshare-refused-on-a-busy-disk.md) gives just that, and is now waited for |
