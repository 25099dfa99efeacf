# `unmount --check` passed a job whose shot was renamed under it

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job read frames until one was missing. The owner renamed the shot's folder after 4 of 10, and the check exited 0.

## Cause

The look-up that failed was the folder's, and the mount recorded only missing names that have digits.

## Fix

It also records a missing *way*: a folder above a numbered name that was opened, or a link that was followed. Recording every missing name was rejected, as Python's imports alone seek thousands.

## Test

`one_version::unmount_fails_a_job_whose_frames_ended_because_the_way_to_them_went` in `tests/cli`.

## Cost

The check also fails if the job had read all its frames, and some program then sought the renamed folder. It did so already for a missing frame.
