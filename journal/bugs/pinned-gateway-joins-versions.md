# `curl -C -` joined two versions at a new `gateway --pin`

## Found by

An independent tester of the clients and connectors.

## How it showed

A download was cut short, a new version came, and a new gateway with `--pin` resumed it. Without `--pin`, a HEAD beforehand had the same effect.

## Cause

A gateway that stays in one version checked no range, though the part came from its predecessor. And a HEAD counted as having sent the file.

## Fix

The check applies to every gateway of a following capability, and only a request for bytes lets a download be resumed.

## Test

`tests/cli/one_version.rs`, `a_new_gateway_resumes_no_download_but_its_own`.
