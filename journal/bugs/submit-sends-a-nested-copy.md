# `submit` published another share that was fetched into a subfolder

Area: writes. State: fixed.

## Found by

A review of the known issues against the manual's promises.

## How it shows

An artist fetches another client's share into `plates/ref` of her copy. Her next `submit` gives that client's bid to all of the show's readers, with exit 0.

## Cause

Only the records of the copy's own top were searched for other shares' files.

## Fix

`copies/src/neighbours.rs` looks at the records of every folder above a changed file. It also leaves out the whole of a new folder that is another share's copy, with her notes in it and its empty folders, even if it was moved there. That goes by the folder's identity, so one that she makes in its place is hers. `put` has no way to say what it left out, so it refuses such a folder unless it is the one that was named.

## Test

`editing::disks::a_copy_of_another_share_is_not_published_wherever_it_lies`.
