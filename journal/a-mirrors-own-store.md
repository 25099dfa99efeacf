# A mirror's own store

A mirror's library recorded, for each file, the whole path of whichever copy it had come upon. That could be in a scratch folder that the device had once shared,
or in a home on a disk that was about to go. And the record was the only way to a file: once a version was stored without it, the file was lost though it lay on the disk.

| Question | Options | Choice |
|---|---|---|
| Which copies count? | Any that verifies; or only those that nobody else changes or deletes | The store, and folders given to `mirror adopt` |
| What of a file in a folder that the device shared? | Fetch it; link it; copy it | Copy it. The device may have the only source, and a link would change with the user's next edit. Until then it is served in place, and counted as missing |
| How is a fetched file recorded? | Store the home's old path and translate; or relative to the store | Relative. A whole path of an earlier release ends in a version's root, and is read as that folder of today's store if there is one. So no home is rewritten |
| When is the store searched for files that no record names? | Always; never, keeping unseen copies in the record; or when an attempt starts afresh or finds no peer | The last. Always would walk a million files for each version of a watch |

The library knows where the store is, `mirrors` beside it, so that every program that opens one reads the records alike.

## Costs

- Owners who take turns to publish each keep a copy in their home as well as their working folder. After the upgrade they make it once, from their own disk.
- Release 0.4 remembered only the last folder that was adopted for a share. Files in one that was adopted before that are copied into the store, unless it is adopted again.
- The first version after the upgrade shares no record of a folder with earlier ones, which is about 90 bytes a file.

None of this was timed.
