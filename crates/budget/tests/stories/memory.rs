//! A reader whose capabilities have long lists of paths.

use std::time::Duration;

use countdown_budget::{Budget, Leaf, Taken, Time};
use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::READER_TERMS_BYTES;
use countdown_model::{Refusal, Scope};

use crate::grantor::Grantor;

const SCOPE_BYTES: usize = 500_000;

struct Bed {
    grantor: Grantor,
    budget: Budget<()>,
    now: Time,
}

impl Bed {
    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.grantor.pass_time(self.now);
        while let Some(batch) = self.budget.poll_batch(self.now) {
            self.grantor.refill(0, &batch);
        }
        self.grantor.commit();
        self.grantor.notices().for_each(|(_, it)| self.budget.handle_notice(self.now, it));
    }

    fn read(&mut self, leaf: Leaf) -> Result<(), Refusal> {
        let mut taken: Option<Taken> = self.budget.take(self.now, leaf, || ());
        while taken.is_none() {
            self.pass(Duration::from_millis(1));
            taken = self.budget.poll_woken().map(|((), taken)| taken);
        }
        taken.unwrap().map(|unit| self.budget.spend(self.now, unit))
    }
}

#[test]
fn a_reader_is_refused_at_its_quota_of_terms_until_its_old_ones_are_forgotten() {
    let mut grantor = Grantor::new();
    let budget = Budget::new(grantor.add_peer(0), Duration::from_millis(1));
    let (reader, bystander) = (grantor.grant(1).reader, grantor.grant_fetches(0));
    let scope = Scope::parse((0..2_000).map(|it| format!("{it:0>250}"))).unwrap();
    let to = vec!["owner".parse().unwrap(); 2 * READER_TERMS_BYTES / SCOPE_BYTES];
    let issue = Issue { to, reads: 10, scope: Some(scope), leaves: None };
    let grant = Command::Grant { share: "reel".parse().unwrap(), issue, for_mirror: false };
    let Done::Issued(caps) = grantor.by_owner(grant) else { panic!("nothing was issued") };
    let leaves = Vec::from_iter(caps.iter().map(|&cap| Leaf { cap, reader }));
    let mut bed = Bed { grantor, budget, now: Time::ZERO };

    // Their lines are all open before any terms have come.
    leaves.iter().for_each(|leaf| _ = bed.budget.announce(bed.now, *leaf, 1));
    let results = Vec::from_iter(leaves.iter().map(|leaf| bed.read(*leaf)));
    let served = results.iter().filter(|result| result.is_ok()).count();
    assert!((READER_TERMS_BYTES * 3 / 4..=READER_TERMS_BYTES).contains(&(served * SCOPE_BYTES)));
    let mut refusals = results.iter().filter_map(|result| result.as_ref().err());
    assert!(refusals.all(|it| it.to_string().contains("its quota of 65536 KiB")), "{results:?}");
    bed.read(bystander).unwrap();
    bed.read(leaves[0]).unwrap();

    (0..300).for_each(|_| bed.pass(Duration::from_millis(100)));
    assert!(leaves.iter().all(|leaf| bed.grantor.on_lines(leaf.cap) == 0));
    bed.read(leaves[leaves.len() - 1]).unwrap();
}
