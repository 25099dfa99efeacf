# Which earlier versions a mirror wants

## The problem

A mirror learned of the versions that it had missed from a list of the last 16 in its appointment. A watch publishes twice a second, so it outruns that list in 8 seconds. Three scripts showed what followed:
[`prune` took the only copy of a granted file](bugs/prune-takes-version-missed-long-ago.md), `mirror verify` [skipped a version](bugs/verify-skips-uncounted-version.md), and it
[passed with no room for one](bugs/verify-leaves-version-in-working-folder.md). Each earlier fix had added a kind of version with its own code: missed, unclaimed and former, beside newest and earlier.

## The rule

A mirror wants the newest version, each that it has held, and each that a holder's live capability names. The ledger lists the granted ones that it lacks, and lets it copy them.
`mirror/src/plan.rs` turns those lists into an order of fetches and into reports, with no I/O. A deletion first reads the manifest of every granted version that has no record, and does nothing without one.

| Question | Option | Verdict |
|---|---|---|
| May a mirror read a version from before its appointment? | No, [as before](earlier-versions.md) | It protected nothing for a granted version. Every mirror could already fetch that for its holder, under its leaves for fetching |
| | **Only while a holder's capability names it** | Kept |
| The ledger has forgotten the version's number and size | Store an edition for each granted root | New state, and grants from before the upgrade would still have none |
| | **Hold it with no number** | Kept. `versions` already showed such rows. The mirror's capability for it has the largest count |
| How does the mirror hear of them? | In its appointment | That is worked out for each report, on every replica, and the list has no bound |
| | **A query with pages** | Kept. It costs one more question for each new version |
| A granted version's files were overwritten before any mirror had them | `mirror verify` fails | Share, grant, edit, add a mirror: that mirror would never pass, through no fault of any disk |
| | **It passes, and names the version** | Kept. It still fails if the mirror had the version, has no room, or a stopped peer may have it |
| A manifest that every running peer lacks | Prune, as nobody could prove its files | The rule before. But a dismissed mirror may have it |
| | **Delete nothing, and name the capabilities** | Kept |
| Versions that cannot be had | Stop after 8 failures, latest first | The rule for repairs. Eight hopeless versions would hide every older one for good |
| | **One try for each granted version, then 8 a round, the least tried first** | Kept. The failures are only in memory |

## What went wrong on the way

- The gate that keeps a mirror's latest whole version orders versions by when they were stored. An old granted version that came late then passed for the latest. The gate now also keeps the version that the tree shows.
- `a_repair_waits_for_its_stopped_source_though_another_peer_answers` failed once at a load of 170. Its log showed an old race: the source started after the mirror had its routes, and before it asked who was stopped.
  So "nobody has it" was taken as final. The mirror now asks before the fetch too.
- Two tests kept a manifest from a mirror by appointing it late. It now fetches that, so they hide the publisher's record instead.

## The random archive

Each seed now has one absence: most peers are killed or dismissed, miss a grant and 18 to 25 versions, and return to a `prune` and a verification. At 80544e2a, of seeds 0 to 7, seed 5 lost a file and seed 1 passed a mirror that lacked a granted version.

Seeds 0 to 299 were each played on the new code, in several builds as it changed, and all but one passed. Seed 82 failed once, and the test was at fault. It had rotted the copy that a mirror served, while an adopted folder had the same text, and so it took the mirror for whole.
Which file rots depends on the roots, which differ in each run, so the seed passed at 80544e2a. The same steps with each file rotted in turn gave the same answers on both programs. The test now doubts such a text until a verification.

## Whose store it is

The mark in a store names its keeper's key and the folder's inode. Any other inode was taken for a copy, which [a second mirror could then take](bugs/two-mirrors-in-one-folder.md) after exFAT was mounted again.
Ignoring the inode everywhere would refuse the manual's way of seeding a mirror, which is to copy a store into its home. So the key decides, except in the device's own home, where no link or mount leads to the store.
The mark's format is unchanged.

## Not done

The store is still a folder for each version, and `forget.rs` still decides as it sweeps. A store keyed by hash must land whole with its migration, and the losses came first.
