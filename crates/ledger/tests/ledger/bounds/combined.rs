//! Every command and query that names or meets paths, with the hardest scopes, in a seeded order.

use countdown_model::command::{Command, Done};
use countdown_model::consent::Consent;
use countdown_model::limits::{COMMAND_STEPS, HOLDERS_PER_CALL};
use countdown_model::mirror::CopyState;
use countdown_model::oversight::Listing;
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::{CapId, Scope, SharePath};
use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};

use super::scopes::hardest;
use super::{ENTRY, counted, delegate, for_mirrors, unchecked_world, within};
use crate::copies::{publish, report, version};
use crate::world::*;

/// Routes have three limits for each kind of mirror.
const QUERY: usize = 7 * COMMAND_STEPS;
/// These are answered from a copy: a page, one more scope, and the mirrors.
const SURVEY: usize = 21 * COMMAND_STEPS;

struct Player {
    world: World,
    random: TestRng,
    scopes: Vec<Scope>,
    caps: Vec<CapId>,
    root: u8,
}

#[test]
fn no_entry_or_query_passes_its_bound() {
    let (scopes, mut succeeded) = (hardest(), 0);
    for seed in 0..2 {
        let (mut world, random) =
            (unchecked_world(), TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]));
        let caps = Vec::from_iter(scopes.iter().map(|scope| world.grant_scope(scope)));
        let mut player = Player { world, random, scopes: scopes.clone(), caps, root: 1 };
        for turn in 0..300 {
            let (by, command) = player.command();
            let (result, work) = player.world.ask_counting(by, command);
            assert!(work < ENTRY, "seed {seed}, command {turn}: {work}");
            succeeded += usize::from(result.is_ok());
            player.learn(by, result.ok());
            if turn % 3 == 0 {
                let (by, query) = player.query();
                let bound = if query.reads_every_record() { SURVEY } else { QUERY };
                let work = counted(|| player.world.query(by, query)).1;
                assert!(work < bound, "seed {seed}, query {turn}: {work}");
            }
        }
        player.world.ledger.check().unwrap();
    }
    assert!((300..550).contains(&succeeded), "{succeeded}");
}

#[test]
fn no_pair_of_the_hardest_scopes_passes_the_limit_by_much() {
    let (scopes, mut world) = (hardest(), unchecked_world());
    for (row, parent) in scopes.iter().enumerate() {
        let parent = world.grant_scope(parent);
        for (column, child) in scopes.iter().enumerate() {
            let work = world.ask_counting("ann", delegate(parent, child)).1;
            assert!(work < COMMAND_STEPS * 11 / 10, "{row} and {column}: {work}");
        }
    }
}

impl Player {
    fn scope(&mut self) -> Scope {
        self.scopes[self.random.random_range(0..self.scopes.len())].clone()
    }

    fn cap(&mut self) -> CapId {
        self.caps[self.random.random_range(0..self.caps.len())]
    }

    fn command(&mut self) -> (&'static str, Command) {
        let (share, scope, cap) = (name("reel"), self.scope(), self.cap());
        let by = PEERS[self.random.random_range(0..PEERS.len())];
        let (peer, root) = (name(by), version(self.random.random_range(1..=self.root)).root);
        match self.random.random_range(0..30) {
            0..5 => ("owner", Command::Appoint { share, peer, scope }),
            5 | 6 => ("owner", Command::AppointOnDemand { share, peer, scope }),
            7..10 => ("ann", delegate(cap, &scope)),
            10 => ("owner", for_mirrors(&scope, &PEERS.repeat(HOLDERS_PER_CALL / PEERS.len()))),
            11..14 => ("owner", for_mirrors(&scope, &[by])),
            14 => (by, Command::GrantCopy { share, root: version(self.root).root, reads: 1 }),
            15 => (by, Command::GrantFetches { share, leaves: u32::MAX }),
            16..19 => {
                ("owner", Command::GrantVersion { share, root, issue: within(&scope, &["ann"]) })
            }
            19 => {
                self.root += 1;
                ("owner", publish(self.root))
            }
            20..24 => match self.world.query(by, Query::Appointments { cursor: 0 }) {
                Ok(Answer::Appointments(page)) if !page.rows.is_empty() => {
                    (by, report(page.rows[0].target, CopyState::Complete))
                }
                _ => ("owner", Command::CheckCopies { share }),
            },
            24 => (by, Command::EndRun { run: self.world.runs[by] }),
            25 => (by, start(by, Some(self.world.runs[by]), place(0, 0, 0))),
            26 => ("owner", Command::Dismiss { share, peer }),
            27 => ("owner", Command::RevokeHolder { holder: peer }),
            28 => ("owner", Command::Renew { cap }),
            _ => {
                let consent = Consent::Allowed { bytes: None };
                (by, Command::SetConsent { peer, owners: None, consent })
            }
        }
    }

    /// Keeps what a command gave, and has a peer draw units of one capability.
    fn learn(&mut self, by: &str, done: Option<Done>) {
        match done {
            Some(Done::Started(run)) => _ = self.world.runs.insert(by.into(), run),
            Some(Done::Renewed { cap, .. }) => self.caps.push(cap),
            Some(Done::Issued(ids)) if by == "ann" => self.caps.extend(ids),
            _ => {}
        }
        let report = crate::world::report(self.cap(), 0, 0, 1);
        let batch = self.world.next_batch(self.world.runs["p0"], vec![report]);
        assert!(counted(|| self.world.apply("p0", &batch)).1 < ENTRY);
    }

    fn query(&mut self) -> (&'static str, Query) {
        let (share, scope, cap, other) = (name("reel"), self.scope(), self.cap(), self.scope());
        let named = other.frames().last().map(|range| range.path(range.last).unwrap());
        let path = match self.random.random_bool(0.3) {
            true => SharePath::root(),
            false => named.unwrap_or_else(|| other.paths()[0].clone()),
        };
        match self.random.random_range(0..12) {
            0..5 => ("ann", Query::Routes { cap, path, breadth: Breadth::Usual }),
            5 => ("ann", Query::StoppedPeers { cap, path }),
            6 | 7 => ("owner", Query::Access { share, scope, list: Listing::Grants, cursor: 0 }),
            8 => ("owner", Query::OutstandingIn { share, scope }),
            9 => ("admin", Query::Unheld { device: name("p0"), cursor: 0 }),
            10 => ("owner", Query::KeptVersions { share, after: None }),
            _ => ("p0", Query::Fetchable { cursor: 0 }),
        }
    }
}
