# A file server's slow clock cut the rest to 3 s

Area: watching. State: fixed.

The manual stated it as a limit, and a tester of the known bugs gave it a script. On a FUSE disk whose dates were two minutes early, half of a file was published in a pause of 10 s.

The file's date counted as rest. Now a remote disk's dates count for nothing. See [the rule](../evidence-of-a-writer.md).

Test: `only_this_machines_dates_shorten_a_rest`.
