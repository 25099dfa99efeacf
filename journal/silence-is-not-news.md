# Silence is not news

## The problem

A following capability was told of versions and of its revocation by one grantor, and took silence for "no change". A grantor that is
paused, cut off or stuck on its disk is silent too.

## Options

1. The grantor finds out that it is behind, and says so. A paused one cannot.
2. The block cache polls, as it does for a pinned capability. `get --watch` and programs that wait in `newer` have no such cache, and would stay blind.
3. The feed of versions polls. Every user of a following capability has one.

## The choice

3. The feed asks for the capability's status once a second. Only a replica that has caught up with a majority can answer. So the answer
carries a revocation, and a missing answer makes the link move, which renews the subscription at a sound grantor. Announcements
still bring versions in about 0.1 s.

It costs one query a second for each following capability in use, which is what a pinned mount costs. Followers share their rounds
with the leader, so the leader's cost does not grow with the readers.
