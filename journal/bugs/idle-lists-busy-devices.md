# Idle lists busy devices

Area: command. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A grantor is replaced by a spare that was started earlier. `devices --idle` lists about half of the devices that ran a command a second ago.

## Cause

`grantor/src/contacts.rs`. The record begins at the process's start, and a removed grantor's contacts go with it. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/idle-lists-busy-devices.py` shows it.
