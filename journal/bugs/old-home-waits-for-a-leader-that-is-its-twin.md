# An old copy of a grantor's home waits for a leader that is its own twin

Area: grantors. State: fixed.

A second copy of a home is held back, and should say that another copy is at work. It hears that from the leader. If the other copy was itself the leader, it said for ever that it "waits for the others to elect a leader", since a survey leaves out the asker's own key. No promise was at risk.

`a_copy_that_leads_from_elsewhere_yields_to_the_one_at_the_members_address` hung whenever that copy won the election: in 8 of 112 runs, with 28 at once.

A superseded copy that finds no leader now asks for the status at its own member's address. The test then passed 140 runs of 140.
A first try asked for a member's report there. That never says that it leads, and a member's connection could not be used either, as its end looks like the leader's hang-up.
