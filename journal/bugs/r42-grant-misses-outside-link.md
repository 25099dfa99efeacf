# `grant` passed a link that `get` fails on

Area: access. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

`grant` said nothing, and `get` exited 3.

## Cause

Nothing looked at the links in the granted paths.

## Fix

`grant --path` names them.

## Test

`tests/cli/copies/trouble.rs`: `a_link_that_leads_out_through_another_is_named_by_grant_and_fails_get`.

## Cost

`grant --path` lists all that it grants.
