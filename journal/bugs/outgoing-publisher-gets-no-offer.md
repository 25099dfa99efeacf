# The last publisher could not serve its files in the next version

Area: mirrors. State: fixed.

The tester who checked a record of requests found it twice. After a laptop that was not serving had shared one folder, a running server's own files gave exit 6. And with two receivers, 5 to 14% of reads were refused just after their file's `put` had succeeded.

Offers went only to mirrors, and the publisher becomes one only through the next version. Now it gets the offer too. A publication also gives a second to each owner that may have files which no mirror has yet. See [the rule for waits](../what-a-wait-confirms.md).

Test: `the_outgoing_publisher_serves_its_files_in_a_version_from_a_device_that_is_not_serving`.
