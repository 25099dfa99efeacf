//! Random histories of every kind of command, while units are out, sweeps overlap and groups are restored.
//!
//! A grantor must be able to load whatever its log has led to, so each state is checked as a snapshot is.
//! `PROPTEST_CASES=5000 PROPTEST_RNG_SEED=1` plays more of them, and others.

mod choices;
mod judge;

use std::cell::RefCell;
use std::collections::BTreeSet;

use countdown_ledger::{Ledger, unfinished};
use countdown_model::command::{Command, Done, RequestName};
use countdown_model::refill::Notice;
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, GroupId, Hash, Refusal, Scope};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use serde::de::{self, DeserializeOwned, Visitor};

use crate::peer::Peer;
use crate::world::*;
use choices::{Dice, SERVERS};
use judge::Judge;

const EVENTS: usize = 200;

struct History {
    world: World,
    peers: Vec<Peer>,
    /// The provisional requests so far, each with its sender.
    requests: Vec<(&'static str, RequestName)>,
    /// Whether the next event may come between the slices of a large command.
    overlaps: bool,
    /// Every id so far, with or without a record.
    ids: Vec<CapId>,
    judge: Judge,
    /// The kinds of command that have taken effect.
    applied: BTreeSet<String>,
    /// Printed if the history fails.
    story: Vec<String>,
}

#[test]
fn every_state_that_commands_reach_loads_again_and_keeps_its_revocations() {
    let mut config = Config { failure_persistence: None, ..Config::default() };
    if config.rng_seed == RngSeed::Random {
        config.rng_seed = RngSeed::Fixed(0);
    }
    let slices = select(vec![1, 3, 5, 8, 12, 2_048]);
    let histories = (slices, prop::collection::vec(any::<u64>().no_shrink(), 1..2 * EVENTS));
    let applied = RefCell::new(BTreeSet::new());
    let played = TestRunner::new(config).run(&histories, |(slice, events)| {
        let mut history = History::new(slice);
        events.into_iter().for_each(|event| history.play(&mut Dice(event)));
        history.finish();
        applied.borrow_mut().append(&mut history.applied);
        Ok(())
    });
    played.unwrap();

    let teams = variants::<TeamCommand>().iter().map(|it| format!("Team({it}"));
    let plain = variants::<Command>().iter().filter(|it| **it != "Team").map(|it| it.to_string());
    let left_out = &BTreeSet::from_iter(plain.chain(teams)) - &applied.into_inner();
    assert!(left_out.is_empty(), "no history has applied {left_out:?}; add them to `choices.rs`");
}

impl History {
    fn new(slice: u32) -> Self {
        let mut world = World::new();
        world.checked = false;
        world.set_slice(slice);
        world.admit("dee");
        let secret_hash = Hash(blake3::hash(&key("boss").0).into());
        world.ok("admin", Command::Invite { name: name("boss"), secret_hash, admin: true });
        world.ok("boss", Command::Join { secret: key("boss").0 });
        for peer in ["owner", "ann"] {
            world.open_to_all(peer);
            world.start(peer, place(0, 0, 0)).unwrap();
        }
        let share = name("reel");
        world.ok(
            "owner",
            Command::Receive { share: share.clone(), scope: Some(Scope::everything()) },
        );
        for command in [
            TeamCommand::Add { team: name("crew"), limit: Some(3) },
            TeamCommand::Add { team: name("farm"), limit: None },
            TeamCommand::AddMember { team: name("crew"), device: name("ann") },
            TeamCommand::AddMember { team: name("crew"), device: name("bob") },
        ] {
            world.ok("admin", Command::Team(command));
        }
        for (by, owner) in [("owner", "cy"), ("admin", "dee")] {
            let (share, add) = (share.clone(), vec![name(owner)]);
            world.ok(by, Command::ChangeOwners { share, add, remove: Vec::new() });
        }
        let mut history = Self {
            peers: SERVERS.iter().map(|it| Peer::new(it, world.runs[*it])).collect(),
            world,
            requests: Vec::new(),
            overlaps: slice < 10,
            ids: Vec::new(),
            judge: Judge::default(),
            applied: BTreeSet::new(),
            story: Vec::new(),
        };
        history.announce_epoch();
        history
    }

    fn play(&mut self, dice: &mut Dice) {
        match dice.below(1_000) {
            0..270 => self.serve_and_report(dice),
            270..282 => {
                self.story.push("an election".into());
                self.world.elect();
                self.commit();
                self.announce_epoch();
            }
            282..292 => {
                self.story.push("idle credit is released".into());
                self.world.leader.release_idle(&mut self.world.out);
                self.commit();
                self.hear();
            }
            292..294 => self.restore(dice.one_in(2)),
            _ => self.command(dice),
        }
        self.world.ledger.check().unwrap();
        self.world.leader.check().unwrap();
    }

    fn serve_and_report(&mut self, dice: &mut Dice) {
        let mut cap = self.some_cap(dice);
        let at = dice.below(self.peers.len() as u64) as usize;
        let (peer, ledger) = (&mut self.peers[at], &self.world.ledger);
        if dice.one_in(2) && !peer.lines.is_empty() {
            cap = dice.pick(&Vec::from_iter(peer.lines.keys().copied()));
        }
        if ledger.caps().slot(cap).is_ok_and(|it| ledger.is_held_by_a_team(it)) {
            return;
        }
        if dice.one_in(3) {
            (peer.recent, peer.depots) = (dice.pick(&[30, 100, 2_000]), dice.below(3) as u8);
        }
        peer.serve(cap, dice.pick(&[0, 1, 7, 64]));
        let report = if dice.one_in(5) {
            peer.give_back(cap);
            peer.report(cap, 0, 0)
        } else {
            peer.report(cap, dice.pick(&[0, 1, 5, 48]), dice.pick(&[0, 48]))
        };
        self.story.push(format!("{} reports {report:?}", peer.name));
        self.world.leader.refill(key(peer.name), &peer.batch(vec![report]), &mut self.world.out);
        self.commit();
        self.hear();
    }

    fn command(&mut self, dice: &mut Dice) {
        let (by, command) = self.some_command(dice);
        let (live, known) = (self.live(), self.ids.len());
        self.story.push(format!("{by}: {command:?}"));
        let result = self.send(by, &command, dice.one_in(5));
        self.story.push(format!("    {result:?}"));
        if result.is_ok() {
            self.applied.insert(kind_of(&command));
        }
        self.follow_runs(by, &result);
        let caps = self.world.leader.ledger().caps();
        let ids = caps.records().map(|(slot, _)| caps.id(slot));
        self.ids.extend(Vec::from_iter(ids.filter(|it| !self.ids.contains(it))));

        let now_live = self.live();
        let is_back = |id| now_live.contains(id) && !live.contains(id);
        assert!(!self.ids[..known].iter().any(is_back), "a revocation is undone");
        self.judge.on_command(&self.world, by, &command, &result, &now_live);
        if let (Ok(done), false) = (result, self.overlaps) {
            let ended = &live - &now_live;
            let spendable = |peer: &Peer| ended.iter().map(|it| peer.spendable(*it)).sum::<u64>();
            judge::check_receipt(
                &self.world,
                by,
                &command,
                done,
                self.peers.iter().map(spendable).sum(),
            );
        }
        self.ask_questions(dice);
        if dice.one_in(2) { self.hear() } else { self.world.out.clear() }
    }

    /// Unless commands overlap, it repeats one that is unfinished, as a client does.
    fn send(
        &mut self,
        by: &'static str,
        command: &Command,
        is_provisional: bool,
    ) -> Result<Done, Refusal> {
        use Command::{Grant, GrantEdit, GrantVersion};
        let mut id = self.world.next_request();
        let grants = matches!(command, Grant { .. } | GrantVersion { .. } | GrantEdit { .. });
        if is_provisional && (grants || command.delegation().is_some()) {
            let request = RequestName::from_random(id.nonce);
            id.nonce = request.0.get();
            self.requests.push((by, request));
        }
        for _ in 0..50 {
            let result = self.world.submit(by, id, command.clone()).1;
            self.commit();
            if self.overlaps || result != Err(unfinished()) {
                return result;
            }
            self.world.leader.release_idle(&mut self.world.out);
        }
        panic!("a command never ends")
    }

    /// A new run takes its device's place, and one that the ledger has ended was dead.
    fn follow_runs(&mut self, by: &'static str, result: &Result<Done, Refusal>) {
        for peer in &mut self.peers {
            if let (Ok(Done::Started(run)), true) = (result, peer.name == by) {
                self.world.runs.insert(by.into(), *run);
                *peer = Peer::new(by, *run);
            } else if self.world.ledger.run_of(key(peer.name), peer.run).is_none() {
                *peer = Peer::new(peer.name, peer.run);
            }
        }
        self.announce_epoch();
    }

    /// Commits what has been decided. Unless commands overlap, every slice follows.
    fn commit(&mut self) {
        for _ in 0..5_000 {
            self.world.propose();
            let is_last = self.overlaps || self.world.uncommitted.is_empty();
            while !self.world.uncommitted.is_empty() {
                self.world.commit_one();
                self.world.ledger.check().unwrap();
            }
            if is_last {
                return;
            }
        }
        panic!("the slices never end")
    }

    fn announce_epoch(&mut self) {
        let epoch = self.world.leader.epoch();
        for peer in self.peers.iter_mut().filter(|it| it.epoch != epoch) {
            peer.hear(&Notice { run: peer.run, epoch, ..Notice::default() });
        }
    }

    fn hear(&mut self) {
        for (_, notice) in std::mem::take(&mut self.world.out) {
            for peer in self.peers.iter_mut().filter(|it| it.run == notice.run) {
                notice.updates.iter().for_each(|it| _ = peer.lines.entry(it.cap).or_default());
                peer.hear(&notice);
            }
        }
    }

    fn live(&self) -> BTreeSet<CapId> {
        let caps = self.world.leader.ledger().caps();
        let live = caps.records().filter(|(slot, _)| !caps.is_revoked(*slot));
        live.map(|(slot, _)| caps.id(slot)).collect()
    }

    /// Goes on in a new group from a backup, unless no administrator is left to found one.
    fn restore(&mut self, trusts_all: bool) {
        let group = GroupId((self.story.len() as u128).to_le_bytes());
        let backup = reloaded(&self.world.ledger.restored_as(GroupId([7; 16]), |_| true));
        let trusts = |it: &countdown_model::Name| trusts_all || it.as_str() < "p2";
        let Ok(restored) = backup.restore(group, key("admin"), trusts) else { return };
        self.story.push(format!("a restore, which trusts all: {trusts_all}"));
        self.world = World { checked: false, ..World::on(reloaded(&restored)) };
        (self.ids, self.requests, self.judge) = (Vec::new(), Vec::new(), Judge::default());
        for peer in &mut self.peers {
            let run = self.world.start(peer.name, place(0, 0, 0));
            *peer = Peer::new(peer.name, run.unwrap_or(peer.run));
        }
        self.announce_epoch();
    }

    fn finish(&mut self) {
        reloaded(&self.world.ledger);
        reloaded(&self.world.ledger.restored_as(GroupId([7; 16]), |_| true));
        self.overlaps = false;
        self.commit();
        let replica = bytes(&reloaded(&self.world.ledger));
        assert!(replica == bytes(self.world.leader.ledger()), "the leader differs");
        self.restore(self.story.len().is_multiple_of(2));
    }
}

impl Drop for History {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("\n{}", self.story.join("\n"));
        }
    }
}

fn reloaded(ledger: &Ledger) -> Ledger {
    let stored = bytes(ledger);
    let loaded = Ledger::read_from(&stored[..]).unwrap();
    assert!(bytes(&loaded) == stored, "a snapshot differs");
    loaded
}

/// The name of its variant, such as `Grant` or `Team(Draw`.
fn kind_of(command: &Command) -> String {
    let name = |text: String| String::from_iter(text.chars().take_while(char::is_ascii_alphabetic));
    match command {
        Command::Team(inner) => format!("Team({}", name(format!("{inner:?}"))),
        _ => name(format!("{command:?}")),
    }
}

/// The names of an enum's variants, which it tells to any deserializer.
fn variants<T: DeserializeOwned>() -> &'static [&'static str] {
    struct Listener<'a>(&'a mut &'static [&'static str]);

    impl<'de> de::Deserializer<'de> for Listener<'_> {
        type Error = de::value::Error;

        fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            Err(de::Error::custom("it only listens"))
        }

        fn deserialize_enum<V: Visitor<'de>>(
            self,
            _: &'static str,
            variants: &'static [&'static str],
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = variants;
            self.deserialize_any(visitor)
        }

        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
            unit_struct newtype_struct seq tuple tuple_struct map struct identifier ignored_any
        }
    }

    let mut names = &[][..];
    assert!(T::deserialize(Listener(&mut names)).is_err() && !names.is_empty());
    names
}
