//! What devices send to the grantors, what they get back, and the ledger's snapshot.

use std::sync::LazyLock;

use countdown_allocator::Allocator;
use countdown_budget::{Budget, Leaf, Time};
use countdown_ledger::{Ledger, Request};
use countdown_model::check::{Check, Checked};
use countdown_model::command::{Command, Done, Issue, RequestId, RunLocation, Version};
use countdown_model::group::{Call, Endpoint, FromGrantor, Hello, Reply, Roster, ToGrantor};
use countdown_model::limits::{FRAME_BYTES, RESERVE, WINDOW};
use countdown_model::merge::Seat;
use countdown_model::query::{AuditFilter, Breadth, Query};
use countdown_model::refill::{Batch, LineTotals, Report};
use countdown_model::team::TeamCommand;
use countdown_model::{
    CapId, DeviceId, GroupId, Hash, InvitationId, Name, Release, RunId, Scope, SharePath,
};

use crate::input::{encode, take};

const GROUP: GroupId = GroupId([7; 16]);
const OWNER: u8 = 0;
const PEER: u8 = 1;
const HOLDER: u8 = 2;
const TEAM: u8 = 8;
/// The magic and the version, which the snapshot's hash does not cover.
const SNAPSHOT_HEAD: usize = 12;

const EPOCH: u64 = 1;

/// An owner, a running mirror, and a holder with two capabilities. Its team has a third.
struct World {
    ledger: Ledger,
    cap: CapId,
    /// One with enough units for spare ones and for credit.
    ample: CapId,
    pool: CapId,
    run: RunId,
}

/// A leader of that world, and a replica that commits each of its entries at once.
struct Group {
    leader: Allocator,
    ledger: Ledger,
    position: u64,
}

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let mut ledger = Ledger::found(GROUP, key(OWNER), name(OWNER));
    ledger.begin_epoch(EPOCH);
    let (cap, ample, pool) = Default::default();
    let mut world = World { ledger, cap, ample, pool, run: 0 };
    let setup = [PEER, HOLDER].into_iter().flat_map(admission).chain([
        (OWNER, publish()),
        (OWNER, Command::Appoint { share: name(9), peer: name(PEER), scope: Scope::everything() }),
        (OWNER, Command::Team(TeamCommand::Add { team: name(TEAM), limit: Some(2) })),
        (
            OWNER,
            Command::Team(TeamCommand::AddManager {
                team: name(TEAM),
                device: name(HOLDER),
                outside: false,
            }),
        ),
        (
            HOLDER,
            Command::Team(TeamCommand::Invite {
                team: name(TEAM),
                secret_hash: hash_of(TEAM),
                uses: 2,
            }),
        ),
        (
            OWNER,
            Command::Grant {
                share: name(9),
                issue: Issue { to: Vec::from_iter(name(TEAM).as_team()), ..issue(70) },
                for_mirror: false,
            },
        ),
        (OWNER, Command::Grant { share: name(9), issue: issue(2_000), for_mirror: false }),
        (OWNER, Command::Grant { share: name(9), issue: issue(70), for_mirror: false }),
        (PEER, start(None)),
    ]);
    for (nonce, (by, command)) in (1_000..).zip(setup) {
        let id = RequestId { floor: 0, nonce };
        let request = Request { position: 0, at_unix_ms: 0, by: key(by), id, command };
        match world.ledger.command(&request) {
            Ok(Done::Issued(caps)) => {
                (world.pool, world.ample, world.cap) = (world.ample, world.cap, caps[0])
            }
            Ok(Done::Started(run)) => world.run = run,
            other => drop(other.expect("the setup is accepted")),
        }
    }
    world
});

/// Frames from any devices. The leader and the replica keep every invariant and agree, and their
/// snapshot reads back.
pub fn to_grantor(mut input: &[u8]) -> bool {
    let (mut group, mut accepted) = (Group::new(), false);
    while let Some((by, message)) = take(&mut input) {
        accepted = true;
        for reply in group.handle(by, message) {
            assert!(encode(&reply).len() <= FRAME_BYTES, "a reply does not fit a frame");
        }
        assert_eq!((group.ledger.check(), group.leader.check()), (Ok(()), Ok(())));
    }
    assert!(stored(&group.ledger) == stored(group.leader.ledger()), "the replica differs");
    Ledger::read_from(&stored(&group.ledger)[..]).expect("a snapshot reads back");
    accepted
}

pub fn to_grantor_seeds() -> Vec<Vec<u8>> {
    conversations().map(|frames| frames.iter().flat_map(encode).collect()).collect()
}

/// A greeting, then frames for a peer that has reads waiting. It never holds more than a reserve, and
/// no frame lets it serve more than a window.
pub fn from_grantor(input: &[u8]) -> bool {
    hear(input, WORLD.cap) & hear(input, WORLD.ample)
}

fn hear(mut input: &[u8], cap: CapId) -> bool {
    let mut budget = Budget::new(WORLD.run, Time::ZERO).with_reserves();
    let (leaf, mut now, mut accepted) = (Leaf { cap, reader: key(HOLDER) }, Time::ZERO, false);
    take::<Hello>(&mut input);
    while let Some(message) = take(&mut input) {
        accepted = true;
        let at_once = Vec::from_iter((0..WINDOW / 2).filter_map(|_| budget.take(now, leaf, || ())));
        budget.poll_batch(now);
        budget.poll_check(now);
        let served = budget.stats().served;
        match message {
            FromGrantor::Notice { notice, .. } => budget.handle_notice(now, notice),
            FromGrantor::Checked(answer) => budget.handle_checked(now, answer),
            _ => {}
        }
        let woken: Vec<_> = std::iter::from_fn(|| Some(budget.poll_woken()?.1)).collect();
        for unit in woken.into_iter().chain(at_once).flatten() {
            assert_eq!(unit.terms().holder, key(HOLDER), "a unit goes to another than the holder");
            budget.spend(now, unit);
        }
        assert!(budget.holding() <= RESERVE + WINDOW && budget.in_windows() <= WINDOW);
        assert!(budget.stats().served - served <= WINDOW);
        now += Time::from_millis(30);
    }
    accepted
}

pub fn from_grantor_seeds() -> Vec<Vec<u8>> {
    let seed = |frames: Vec<(u8, ToGrantor)>| {
        let (mut group, roster) = (Group::new(), Roster { group: GROUP, members: Vec::new() });
        let mut replies = vec![FromGrantor::Welcome { roster, position: 0, leader: None }];
        replies.extend(frames.into_iter().flat_map(|(by, frame)| group.handle(by, frame)));
        let (run, merger) = (WORLD.run, Endpoint { device: key(PEER), address: "peer:1".into() });
        replies.extend([
            FromGrantor::Merge { run },
            FromGrantor::Seat(Seat { run, merger, key: [1; 32] }),
        ]);
        let hello = encode(&Hello::Device { group: GROUP, seen: 0, release: Release::THIS });
        hello.into_iter().chain(replies.iter().flat_map(encode)).collect()
    };
    conversations().map(seed).collect()
}

/// The state inside a snapshot. With its hash put right, so that the parser and the check see it.
pub fn snapshot(state: &[u8]) -> bool {
    static SAMPLE: LazyLock<Vec<u8>> = LazyLock::new(|| stored(&WORLD.ledger));
    let head = &SAMPLE[..SNAPSHOT_HEAD];
    assert!(Ledger::read_from(&[head, state, &[0; 32]].concat()[..]).is_err());
    Ledger::read_from(&[head, state, blake3::hash(state).as_bytes()].concat()[..]).is_ok()
}

pub fn snapshot_seeds() -> Vec<Vec<u8>> {
    let seed = |frames: Vec<(u8, ToGrantor)>| {
        let mut group = Group::new();
        frames.into_iter().for_each(|(by, frame)| drop(group.handle(by, frame)));
        let stored = stored(&group.ledger);
        stored[SNAPSHOT_HEAD..stored.len() - blake3::OUT_LEN].to_vec()
    };
    conversations().map(seed).collect()
}

impl Group {
    fn new() -> Self {
        let ledger = WORLD.ledger.clone();
        Self { leader: Allocator::new(ledger.clone(), [9; 32]).eager(), ledger, position: EPOCH }
    }

    fn handle(&mut self, by: u8, message: ToGrantor) -> Vec<FromGrantor> {
        self.position += 1;
        let (by, position, mut out) = (key(by), self.position, Vec::new());
        let result = match message {
            ToGrantor::Call { call: Call::Command(id, command), .. } => {
                let request = Request { position, at_unix_ms: 0, by, id, command };
                Some(self.leader.command(request, &mut out).1.map(Reply::Done))
            }
            ToGrantor::Call { call: Call::Query(query), .. } => {
                Some(self.ledger.query(by, &query).map(Reply::Answer))
            }
            ToGrantor::Refill(batch) => {
                self.leader.refill(by, &batch, &mut out);
                None
            }
            ToGrantor::Check(Check { run, number }) => {
                let stopped = self.ledger.stopped_lines().of(run).collect();
                let stopped = self.ledger.serving_runs().has(by, run).then_some(stopped);
                return vec![FromGrantor::Checked(Checked { run, number, gap_us: 0, stopped })];
            }
            _ => None,
        };
        while let Some((_, steps)) = self.leader.take_entry() {
            self.ledger.replay(&steps).expect("a replica reads its leader's entry");
            self.leader.on_commit(&mut out);
        }
        let reply = result.map(|result| FromGrantor::Reply { id: 0, position, result });
        let notices = out.into_iter().map(|(_, notice)| FromGrantor::Notice { position, notice });
        notices.chain(reply).collect()
    }
}

/// Each kind of call, between a refill that parks and one that settles. Beside those, a line of an
/// ample count gives some units back, and asks often enough for an advance. Each call also comes
/// while a line of that count has a reserve, and is checked.
fn conversations() -> impl Iterator<Item = Vec<(u8, ToGrantor)>> {
    let World { cap, ample, run, .. } = *WORLD;
    let refill = move |sequence, served, need| {
        let reader = Some(Box::new(key(HOLDER)));
        let totals = LineTotals { granted: served, served, returned: 0 };
        let report = Report { cap, line: 1, totals, need, want: need, reader, ..Report::default() };
        let totals = LineTotals {
            granted: (sequence - 1) * 4,
            served: sequence - 1,
            returned: (sequence - 1) * 2,
        };
        let need = totals.granted + 4;
        let reports =
            vec![report.clone(), Report { cap: ample, totals, need, want: need, ..report }];
        let batch = Batch { run, epoch: EPOCH, sequence, near: true, reports, ..Batch::default() };
        (PEER, ToGrantor::Refill(batch))
    };
    let stay = move |sequence| {
        let (reader, want, recent) = (Some(Box::new(key(HOLDER))), 48, 100 * sequence as u16);
        let reports = vec![Report {
            cap: ample,
            line: 1,
            need: 1,
            want,
            recent,
            reader,
            ..Report::default()
        }];
        let batch =
            Batch { run, epoch: EPOCH, sequence, checks: true, reports, ..Batch::default() };
        (PEER, ToGrantor::Refill(batch))
    };
    let check = move |number| (PEER, ToGrantor::Check(Check { run, number }));
    let commands = admission(3)
        .into_iter()
        .chain([
            (OWNER, publish()),
            (OWNER, Command::RemoveDevice { name: name(PEER), destroyed: true, heir: None }),
            (OWNER, Command::Appoint { share: name(9), peer: name(HOLDER), scope: scope() }),
            (OWNER, Command::CheckCopies { share: name(9) }),
            (OWNER, Command::ReportWatch { share: name(9), trouble: Some("no disk".into()) }),
            (OWNER, Command::VerifyCopy { share: name(9), peer: name(PEER) }),
            (OWNER, Command::AddTraces { share: name(9), traces: [(7, 1)].into() }),
            (OWNER, Command::PruneAsOf { share: name(9), keep: 1, newest: 1 }),
            (OWNER, Command::Prune { share: name(9), keep: 1 }),
            (OWNER, Command::Unshare { share: name(9), revoke: true }),
            (OWNER, Command::Dismiss { share: name(9), peer: name(PEER) }),
            (OWNER, Command::Grant { share: name(9), issue: issue(5), for_mirror: false }),
            (HOLDER, Command::Delegate { parent: cap, issue: issue(5), pooled: false }),
            (HOLDER, Command::Delegate { parent: cap, issue: issue(5), pooled: true }),
            (OWNER, Command::TopUp { cap, reads: 9 }),
            (OWNER, Command::Renew { cap }),
            (OWNER, Command::RenewAlone { cap }),
            (OWNER, Command::Revoke { cap }),
            (OWNER, Command::RevokeHolder { holder: name(HOLDER) }),
            (PEER, start(Some(run))),
            (PEER, Command::EndRun { run }),
        ])
        .chain(team_commands());
    let queries = [
        Query::Resolve(cap.to_string()[..3].into()),
        Query::Capability(cap),
        Query::Holdings { cursor: 0 },
        Query::Tree { cap, cursor: 0 },
        Query::OutstandingFor(name(HOLDER)),
        Query::ReachOver { holder: name(HOLDER), cursor: 0 },
        Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual },
        Query::Share(name(9)),
        Query::Versions(name(9)),
        Query::KeptVersions { share: name(9), after: None },
        Query::Origin(0),
        Query::Claims { share: name(9), after: None },
        Query::Lacked { share: name(9), peer: name(9), after: None },
        Query::ManifestHolders(name(9)),
        Query::Appointees { device: name(OWNER), cursor: 0 },
        Query::TopUps { device: name(OWNER), cursor: 0 },
        Query::Spelling {
            share: name(9),
            scope: Scope::everything(),
            counts_writers: true,
            cursor: 0,
        },
        Query::Unheld { device: name(PEER), cursor: 0 },
        Query::Shares { cursor: 0 },
        Query::VisibleShares { cursor: 0 },
        Query::Myself,
        Query::Teams { cursor: 0 },
        Query::TeamSize(name(9)),
        Query::Invitations { cursor: 0 },
        Query::Capability(WORLD.pool),
        Query::MemberKeys { cursor: 0 },
        Query::RemovedKeys { cursor: 0 },
        Query::Devices { only_peers: false, cursor: 0 },
        Query::Audit { filter: AuditFilter::about(Some(cap), Some(name(HOLDER))), cursor: 0 },
    ];
    let calls = (0..)
        .zip(commands)
        .map(|(nonce, (by, command))| (by, Call::Command(RequestId { floor: 0, nonce }, command)));
    let calls = calls.chain(queries.map(|query| (HOLDER, Call::Query(query))));
    calls.flat_map(move |(by, call)| {
        let call = (by, ToGrantor::Call { id: 0, call });
        let checked = vec![stay(1), check(1), check(2), call.clone(), check(3), stay(2)];
        [
            vec![refill(1, 0, 60), refill(2, 0, 60), refill(3, 0, 60), call, refill(4, 48, 75)],
            checked,
        ]
    })
}

fn team_commands() -> impl Iterator<Item = (u8, Command)> {
    let (team, device) = (|| name(TEAM), || name(HOLDER));
    let commands = [
        (OWNER, TeamCommand::Add { team: name(7), limit: None }),
        (OWNER, TeamCommand::SetLimit { team: team(), limit: 1 }),
        (OWNER, TeamCommand::AddMember { team: team(), device: name(PEER) }),
        (OWNER, TeamCommand::TakeOut { team: team(), device: device() }),
        (OWNER, TeamCommand::AddManager { team: team(), device: name(PEER), outside: true }),
        (OWNER, TeamCommand::DismissManager { team: team(), device: device() }),
        (OWNER, TeamCommand::Remove { team: team(), destroyed: true, heir: None }),
        (HOLDER, TeamCommand::Invite { team: team(), secret_hash: hash_of(7), uses: 9 }),
        (HOLDER, TeamCommand::Cancel { invitation: InvitationId::of(hash_of(TEAM)) }),
        (HOLDER, TeamCommand::Draw { cap: WORLD.pool }),
        (HOLDER, TeamCommand::Leave),
    ];
    let join = (4, Command::Join { secret: key(TEAM).0 });
    commands.into_iter().map(|(by, command)| (by, Command::Team(command))).chain([join])
}

/// Of the secret that has this number.
fn hash_of(secret: u8) -> Hash {
    Hash(blake3::hash(&key(secret).0).into())
}

fn admission(device: u8) -> [(u8, Command); 2] {
    let (secret, secret_hash) = (key(device).0, hash_of(device));
    let invite = Command::Invite { name: name(device), secret_hash, admin: false };
    [(OWNER, invite), (device, Command::Join { secret })]
}

fn publish() -> Command {
    let version = Version { root: Hash::default(), files: 1, bytes: 1 };
    Command::Publish { share: name(9), version }
}

fn start(previous: Option<RunId>) -> Command {
    let [machine, boot, lock] = [Hash::default(); 3];
    let location = RunLocation { machine, boot, lock };
    Command::StartRun { previous, location, address: "peer:1".into() }
}

fn issue(reads: u64) -> Issue {
    Issue { to: vec![name(HOLDER)], reads, scope: Some(scope()), leaves: None }
}

fn scope() -> Scope {
    Scope::parse(["a/b", "sh/p.%04d.exr@2-5"]).expect("a scope")
}

fn key(device: u8) -> DeviceId {
    DeviceId([device; 32])
}

fn name(number: u8) -> Name {
    number.to_string().parse().expect("a name")
}

fn stored(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.write_to(&mut bytes).expect("memory takes a snapshot");
    bytes
}
