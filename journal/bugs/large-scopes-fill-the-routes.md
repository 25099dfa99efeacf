# A large scope filled the answer for routes

Area: grantors. State: fixed.

## Found by

An independent tester of size and time.

## How it showed

A capability of 4,096 paths read nothing behind four on-demand mirrors, and five mirrors of those paths never got a copy: "no reachable peer holds this path". With four full mirrors, `get` took gigabytes and aborted.

## Cause

Each peer that was named carried its own copy of the scope, and an answer stopped at 2 MiB. The publisher came last, and so was cut off. A cut answer made the client ask again for every file, and keep each answer with its copies of the scope.

## Fix

An answer sends each distinct scope once. The publisher is named first, and on-demand mirrors may take only half of the room. In an answer about a folder or a file, a long scope is clipped to that, so a deeper answer is a shorter one.

The client keeps one copy of the capability's scope for all its answers, and indexes each distinct scope once. This changes the wire format of `Routes`.

## Test

`crates/ledger/tests/ledger/routes.rs`, `a_long_scope_is_sent_once_and_a_deeper_answer_is_shorter`.

## Tried and dropped

Naming a peer with the whole scope once there is no room for its own. Each read could then try hundreds of peers that lack its file.
