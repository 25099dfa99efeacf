# Whoever saw a gateway's URL could spend its capability

Area: gateway. State: fixed.

## Found by

A reading of the manual's caveats.

## How it showed

Another user of the machine read a file through the gateway. The URL shows in the arguments of each tool, and goes to `http_proxy`.

## Cause

The URL was the only credential, and nothing can keep a tool from showing it.

## Fix

The gateway asks the kernel, through `sock_diag`, who owns the other end of each connection. It serves its own user and root, and refuses if it gets no answer. A proxy on another machine cannot reach loopback, so the URL is of no use there.
A tester of the fix found that it refused a socket that is bound to `lo`, and that as user 65534 of a user namespace it took every unmapped user for itself. It now serves the first, and refuses that user there.

The cost: one question to the kernel for each connection, and `--allow-other` for tools that run as another user. Python passes that, as its URL never leaves the process.
A proxy that runs on this machine as root or as the same user still passes on anyone's request, and any proxy sees the names that are asked for.

## Test

`gateway::the_url_is_of_no_use_to_another_user_unless_that_is_allowed` in `tests/cli`, and the test in `crates/gateway/src/callers.rs`.

## Rejected by argument

Few tools speak HTTP over a Unix socket. `/proc/net/tcp` scans every connection of the machine, and can miss one.
