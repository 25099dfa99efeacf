# Proving a run dead, and keeping the evidence in place

## The problem

A false proof frees a window that a paused peer can still spend, which breaks promises 2 and 3. A missed proof only
strands units. The rule at `8d05549` asked for the same machine hash, and then another boot or the same lock. That hash
mixed the host name, `/etc/machine-id`, the network cards and the firmware id. It erred both ways:

- A renamed machine was another machine, so a killed peer's units stayed out although the same kernel had freed the same lock.
- In a container the hash came down to the host name and the image. Two containers with one name and one key, on two hosts,
  passed for one machine that had rebooted. The shipped service came close to that on any virtual machine, since only root can read the firmware id.

## The rule now

The same boot and the same lock is proof by itself. Another boot is proof only on a machine that has an identity in
hardware: a firmware id, or a card address that a maker assigned. A process outside the kernel's first PID namespace has none,
even if it sees its host's hardware, because LXC and nspawn give each container a boot id of its own.

## Options for the machine's id

| Option | Verdict |
|---|---|
| A new hash of hardware alone, with the old hash sent beside it | It survives a rename together with a reboot. But it changes a stored command and the stored run, and keeps the old formula for good |
| Register twice, once under each hash | No new format, but two commits at every start for the sake of one upgrade |
| The old formula, used only where it includes hardware | Kept. No format changes, and a run that `8d05549` recorded is provable exactly where that was safe |

A machine with no identity reports its boot id as its machine id, so the ledger needs no third state. The service gets the firmware id as
a systemd credential. It is mixed in only where no card has a factory address: elsewhere it would have changed the hash of
runs recorded before the upgrade. The price is that a crash, a rename and a reboot together still strand units.

Not measured: the unit under a running systemd, and a real reboot. The tests fake `/sys` and the boot id.

## A witness or a lock that is deleted

Both live in the runtime folder, which logind empties at logout. One type now holds either, looks at its path twice a second and
at a clean stop, and makes it again. Checking only at each write would have missed an idle grantor. inotify would
need a second watch for the folder and a third for its parent.

For the lock, making the file again was not enough. Its name mixes in its inode, so that a copy is another lock, and
a new file would have had a new name. The replacement therefore stores an offset that gives the old name for that inode alone. Two
things keep this from becoming a false proof:

- My first design left the old file as it was. If it had only been moved, two files would bear one name, and two later runs could
  each "prove" the other dead. The old file is now emptied before the new one is written.
- The old file stays open, so that a restored copy cannot get its inode number.
