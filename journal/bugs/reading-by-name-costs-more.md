# Reading by name costs more than by id

Area: reading. State: fixed.

## Found by

An independent tester of reading, on release 0.8.

## How it shows

After a new version, two reads in `run` cost all of 100 units. `--passes 2` does not cover one scattered read beside a large grant. A gateway pays for every unchanged file again at each version.

## Cause

The outline measured the joint handle's paid pages, though the parts paid, so each stake came back. The sixteenth was that of one part, and was taken from any. An opened file was noted in the joint handle's earlier listings, and sought in the part's.

## Fix

Stakes, outlines and earlier listings belong to the parts, and the joint handle has none. See [the design](../each-part-for-itself.md).

## Test

One for each in `editing::by_name`, which also compares the costs by name and by id on random grants, through five commands.
