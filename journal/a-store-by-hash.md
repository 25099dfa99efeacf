# A mirror's store keyed by hash

**This is a design, and none of it is built.** It was written after [the wanted versions](wanted-versions.md) were.

## The problem

A mirror stores whole versions. So [one lost file stops its tree](bugs/lost-frame-stops-the-tree.md), a prune maps the whole store, and a small change to a large file sends all of it.

## The design

What stays: plan.rs (wants, failures, findings), `Query::Lacked` and `Claims`, permits and `Leave`, the library's manifests and hash trees, own_names' keeper mark, tree.rs.

Layout: `mirrors/SHARE/.countdown-store/objects/ab/HASH`, written as `partial/HASH` (resumable), synced, renamed, folder synced. An object is never changed, but for the time and mode that the tree's first name gives it. Twins stay for further times and modes.
The library resolves a mirrored file by its hash, and no longer by a `Spot` in each version's record. A record is then only a manifest, and a version is whole exactly if its hashes are in the inventory. That is the real work: `adopting.rs`, `stored_version.rs`, `served_file.rs` and `forgetting.rs` all assume spots. Keep each object's hash tree beside it (`HASH.tree`), which also ends pack holes and the memory that prunes leave behind.
Adopted folders and a former publisher's own folder are a second, read-only inventory: hash -> (path, stamp). Only the adopted count as held.

One pure function: `plan(wanted: [(root, scope, why)], manifests, inventory, permit) -> { read_manifests, fetch, copy_in, verify, report, sweep }`.
- wanted = newest + granted (`Lacked`, `has_holders`) + claimed + the tree's root + the offered root. `why` orders fetches, as `Failures::queue` does now.
- Mark by folder hash with a seen-set, so a version costs what it changed. Marks cover all paths, fetches only the scope. Keep a count of missing objects for each (root, scope), so `--wait` and the tree can ask about part of a version.
- `sweep` is empty unless a prune is due and every wanted manifest is at hand (restic's prune refuses likewise; `GrantedFiles` is this today) and (the permit confirms a copy, or the latest completed root is also marked). Store that root as a fact: today's gate orders by the records' mtimes, and needs the tree's label besides.
- Sweep one shard at a time against a sorted list of 16-byte marks. Hold a shared lock from fetch to bind, as iroh's temp tags do.
- Rot is one object renamed to `damaged/`. One fetch mends every version, so MOST_FAILURES, gathering.rs, `mend` and link_orphans go. A lost frame is one missing object, so the tree can take every other file, and its base record says just what it holds.
- Later work after a restore becomes a pinned root in place of link_aside.

Migration, with no fetch: (1) for each bound record, link each copy in the store to `objects/` (trust the record's stamp, else hash); hash and link files that no record knows; sync. (2) Write the mark `objects-complete`, sync. (3) Rewrite the records without spots, one rename each. (4) Delete the `ROOT/` folders. Before (2) the old layout is untouched and serves; after it each step only removes second names. On a disk with no hard links, (1) renames each file after noting it in a synced list, and readers look in both places. A full disk may refuse the shard folders, so the old sweep must survive until (2): that is the one piece of old code to keep. Test with a kill at each syscall, and with random_archive begun on the 0.5 program.
