# Paused viewer holds links pages

Area: people. State: open.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

A link has the frame range `0-999999`. While one viewer pauses in its `?b3sums`, another's page waits 30 s and gets 503.

## Cause

Each listing of that link wants all of its 96 MiB, and the paused text holds 0.2. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/paused-viewer-holds-links-pages.py` shows it.
