# Publishing one file lifted a mirror's limit

Area: mirrors. State: fixed.

An independent tester of the operator's tools found it. A peer mirrored one folder for an owner, within 1 MiB. Once it had published a file of its own, it copied all that this owner published, also after `mirror deny`.

Publishing makes a device its own sponsor, with no limit. Now the query charges the copy to the owner who asked for it, if there is one. Otherwise it charges the publisher, if the peer has limited or denied that owner by name.
Keeping the old sponsor in the ledger was rejected. A partial mirror's role is forgotten when it publishes, so no later removal would have replaced that sponsor. Such a peer stays a mirror after a denial, but stores nothing more while that owner is the publisher.

Test: `a_mirror_that_has_published_keeps_to_its_limit`.
