# A watch of a rebuilt folder conflicted with its own version

Area: watching. State: fixed.

## Found by

An independent tester, before the release of folders' records.

## How it showed

A build deleted and wrote its folder again and again. Within 45 builds the watch refused every change, for good.

## Cause

The watch copied the record from the disk after each publication, and missed one if the folder had gone by then.

## Fix

[It takes in each publication itself](../trying-publishing.md#a-watched-folder-that-is-made-again), and also stands in for a record that is half deleted.

## Test

`publishing::a_watch_goes_on_though_its_folder_goes_in_the_middle_of_a_publication` in `crates/content`.
