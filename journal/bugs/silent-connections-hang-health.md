# Silent connections hang health

Area: command. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Beside 40 silent connections, a sound grantor's `/health` gives no answer in 15 s.

## Cause

The port took 16 connections, for 10 s each, and left the others waiting.

## Fix

It always accepts. Past 128 connections it closes the oldest.

## Test

`silent_connections_keep_no_scraper_waiting` in `tests/cli/lifetimes.rs`.
