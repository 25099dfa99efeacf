# `curl -C -` joined two versions under pinned capabilities

Area: gateway. State: fixed.

## Found by

An independent reader of the manual.

## How it showed

A download was cut at 4 MiB, a new version was published and granted, and curl resumed at the new capability's gateway. It exited 0 with bytes of both.

## Cause

The gateway used [the device's record of parts](aria2-joins-versions.md#at-a-new-gateway) only if its capability follows. A pinned capability never changes, but a part outlasts it.

## Fix

Every gateway keeps and checks the record. Under a pinned capability a path that the record lacks is still served from any byte, and is then recorded, since `curl -r 1000-` is an ordinary first read. Other tools and curl's closed ranges are never refused there.

The cost: one sync for the first download of each content. Once curl, wget or aria2 got two contents of a path, they resume it only with `?hash=`, and `curl -r 1000-` counts as resuming.
A part that the record lacks, as from release 0.4 or another device, is not caught. Nor is one of another tool, whose request is that of a player that seeks.

## Test

`tests/cli/one_version.rs`, `the_gateway_of_a_pinned_capability_resumes_no_part_of_another_version`.
