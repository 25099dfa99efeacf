# A publisher's own mirror passes for one that has the new manifest

Area: mirrors. State: fixed.

## Found by

`writes::hidden_files::no_sweep_or_prune_deletes_what_another_receiver_of_the_folder_has_committed`, which began to fail 4 times in 20.

## How it showed

A receiver was killed just after its commit. The other owner was running and had every byte, but could not serve the new version, as it had no manifest.

## Cause

A version is published once one mirror has taken its manifest. An owner that has mirrored another's version is a mirror too, and its offer to itself is the quickest. The other offers went on beside the commit, and died with the process. The test met this once a mirror's first copy had become quicker.

We first suspected the new limit of a second on a dial, and then the hidden names of delivered files. The times in a failed run's home ruled out both: the commit took 100 ms, and no manifest came.

## Fix

If its own mirror is the first to take the offer, a publisher also waits for the others that answer a dial within a second. That refuses nothing new.
