# A refused `mirror add` appointed a peer in silence

Area: mirrors. State: fixed.

An independent tester of the operator's tools found it. With a mistyped second name, the command spoke only of that name. The first peer was a mirror all the same.

Each peer is appointed by a command of its own. A failure now names those that came before it, as `--on-demand` does.

Test: `a_refused_add_names_the_peers_that_it_has_appointed`.
