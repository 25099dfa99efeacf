# A watch publishes a link whose target it has already deleted

Area: watching. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A program turns `latest` to a new folder, and then deletes the old one. After two turns within about 0.6 s, a version lacks `latest/frame`, which the folder always had. A later version mends it.

In release 0.6 too: yes.

## Cause

No promise says that a version is a snapshot, and docs/watching.md names no such limit. By the code, `Hints` waits for each path alone, so the deletion overtakes the link. A race, 3 of 3.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/watch-publishes-a-dead-link.py` is expected to fail.
