# The root of a container published half of a user's file

Area: watching. State: fixed.

## Found by

An independent tester, at 80544e2a.

## How it showed

A watch ran as root of a user namespace. An export paused, a second program closed the file, and `cat` gave the first half with exit code 0.

## Cause

The watch read `CAP_LEASE` from `/proc`, and so counted no opens. The kernel ignores that capability outside the first user namespace, and gave no lease. Any close then finished the file.

## Fix

Nothing is inferred from capabilities or events. See [a lease or a rest](../rest-or-lease.md).

## Test

`finished_files::the_root_of_a_container_gets_no_lease_whatever_its_capabilities_say` in `tests/cli`.
