# A laptop that had published once failed every wait

Area: mirrors. State: fixed.

It was seen in [a trial of mirrors](../trying-mirrors.md) and left, until a tester of the known bugs gave it a script. While the laptop was off, `share --wait`, `prune` and `mirror verify` exited with 6.

A former publisher stays a mirror, and nothing told it from one that an owner had appointed. The query now does. See [the rule for waits](../what-a-wait-confirms.md). `unshare` still fails, since the laptop keeps what was to be deleted.

Test: `a_device_that_is_off_fails_a_wait_only_if_it_was_appointed_or_no_other_mirror_is`.
