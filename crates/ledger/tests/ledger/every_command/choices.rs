//! Every command, with arguments that often make sense in the present state.

use countdown_model::command::Command::{self, *};
use countdown_model::command::{Issue, RequestName, Version};
use countdown_model::consent::Consent;
use countdown_model::excludes::{Basis, ShareExcludes};
use countdown_model::following::NEWEST;
use countdown_model::history::Touched;
use countdown_model::lineage::Published;
use countdown_model::mirror::{CopyReport, CopyState, Finding};
use countdown_model::portal::{Portal, SentFile};
use countdown_model::query::{Answer, AuditFilter, Query};
use countdown_model::team::TeamCommand;
use countdown_model::writing::{self, CREATES, Delivery, DeliveryName, OVERWRITES};
use countdown_model::{CapId, GroupId, Hash, Name, Release};

use super::History;
use crate::world::*;

const PEOPLE: [&str; 11] =
    ["admin", "owner", "ann", "bob", "cy", "boss", "p0", "p1", "p2", "p3", "dee"];
pub const SERVERS: [&str; 6] = ["p0", "p1", "p2", "p3", "owner", "ann"];
const HOLDERS: [&str; 8] =
    ["ann", "bob", "cy", "dee", "owner", "team:crew", "team:crew", "team:farm"];

/// A command, its sender, and how likely it is.
type Choice = (u64, &'static str, Command);

/// SplitMix64. An event is its seed, so a history still plays when others are taken out.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (bits ^ (bits >> 31)) % limit
    }

    pub fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize].clone()
    }

    pub fn one_in(&mut self, tries: u64) -> bool {
        self.below(tries) == 0
    }
}

/// What one command is about.
struct Parts {
    share: Name,
    admin: &'static str,
    owner: &'static str,
    server: &'static str,
    anyone: &'static str,
    cap: CapId,
    holder: &'static str,
    /// Whether `cap` counts writes.
    writes: bool,
    root: Hash,
    folder: &'static str,
}

impl History {
    /// Mostly a live one.
    pub(super) fn some_cap(&self, dice: &mut Dice) -> CapId {
        let all = if dice.one_in(8) { self.ids.clone() } else { Vec::from_iter(self.live()) };
        if all.is_empty() { CapId::default() } else { dice.pick(&all) }
    }

    pub(super) fn some_command(&self, dice: &mut Dice) -> (&'static str, Command) {
        let parts = self.some_parts(dice);
        let choices = [
            self.granting(&parts, dice),
            membership(&parts, dice),
            self.teams(&parts, dice),
            self.serving(&parts, dice),
            self.publishing(&parts, dice),
        ]
        .concat();
        let mut draw = dice.below(choices.iter().map(|it| it.0).sum());
        for (weight, by, command) in choices {
            match draw.checked_sub(weight) {
                Some(rest) => draw = rest,
                None => return (by, command),
            }
        }
        unreachable!("the draw is below the sum")
    }

    /// No question may panic, whatever it is about.
    pub(super) fn ask_questions(&self, dice: &mut Dice) {
        let (cap, device) = (self.some_cap(dice), dice.pick(&PEOPLE));
        let filter = AuditFilter { cap: dice.one_in(2).then_some(cap), ..AuditFilter::default() };
        let query = dice.pick(&[
            Query::Capability(cap),
            Query::Tree { cap, cursor: 0 },
            Query::OutstandingUnder(cap),
            Query::Audit { filter, cursor: 0 },
            Query::Meters { cursor: 0 },
            Query::Usage { cursor: 0 },
            Query::Holdings { cursor: 0 },
            Query::TopUps { device: name(device), cursor: 0 },
        ]);
        self.world.query(dice.pick(&["admin", device]), query).ok();
    }

    fn some_parts(&self, dice: &mut Dice) -> Parts {
        let share = name(if dice.one_in(10) { "other" } else { "reel" });
        let owners = Vec::from_iter(PEOPLE.into_iter().filter(|it| {
            let asked = Query::Authority { share: share.clone(), device: key(it) };
            matches!(self.world.query(it, asked), Ok(Answer::Authority(it)) if it.is_owner)
        }));
        let (cap, ledger) = (self.some_cap(dice), &self.world.ledger);
        let record = ledger.caps().slot(cap).ok().map(|it| &ledger.caps()[it]);
        let holds =
            |it: &&str| record.is_some_and(|cap| ledger.devices()[cap.holder].key == key(it));
        Parts {
            share,
            admin: dice.pick(&["admin", "admin", "boss"]),
            owner: dice.pick(if owners.is_empty() { &PEOPLE } else { &owners[..] }),
            server: dice.pick(&SERVERS),
            anyone: dice.pick(&PEOPLE[1..]),
            cap,
            holder: PEOPLE.into_iter().find(holds).unwrap_or(dice.pick(&["ann", "bob", "cy"])),
            writes: record.is_some_and(|it| it.writes()),
            root: Hash([1 + dice.below(4) as u8; 32]),
            folder: dice.pick(&["", "", "a", "b", "a/x"]),
        }
    }

    #[rustfmt::skip]
    fn granting(&self, parts: &Parts, d: &mut Dice) -> Vec<Choice> {
        let Parts { admin, owner, anyone, cap, holder, writes, root, folder, .. } = *parts;
        let mut to = vec![Name::of_holder(d.pick(&HOLDERS)).unwrap()];
        if d.one_in(6) {
            to.extend([name("bob"), name("ann")]);
        }
        let reads = d.pick(&[1, 5, 40, 100, 300, 1_000, 5_000, 20_000]);
        let leaves = d.pick(&[None, None, None, Some(1), Some(2), Some(3), Some(5)]);
        let terms = Issue { to, reads, scope: d.one_in(3).then(|| scope(&[folder])), leaves };
        let (issue, share, parent, pooled) = (|| terms.clone(), || parts.share.clone(), cap, d.one_in(2));
        let (sender, request) = match self.requests.is_empty() {
            true => (owner, RequestName::from_random(0)),
            false => d.pick(&self.requests),
        };
        let path = "a/x".parse().unwrap();
        let sent = SentFile { id: d.below(9), link: cap, path, hash: root, bytes: 9, in_parts: pooled, unix_ms: 0 };
        vec![
            (8, owner, Grant { share: share(), issue: issue(), for_mirror: false }),
            (8, owner, GrantVersion { share: share(), root: d.pick(&[NEWEST, NEWEST, CREATES, OVERWRITES, root]), issue: issue() }),
            (6, owner, GrantEdit { share: share(), issue: issue(), writes: reads }),
            (1, d.pick(&[owner, admin]), GrantLookup { share: share(), root: d.pick(&[root, NEWEST]), scope: None }),
            (16, holder, DelegateOfKind { parent, issue: issue(), pooled, pin: d.one_in(4) && !writes, writes }),
            (2, holder, Delegate { parent, issue: issue(), pooled }),
            (2, holder, DelegatePinned { parent, issue: issue(), pooled }),
            (6, holder, DelegateEdit { parent, issue: issue(), writes: d.pick(&[1, 40]), pooled }),
            (16, d.pick(&[owner, owner, anyone]), TopUpOfKind { cap, units: d.pick(&[reads, reads, 0]), leaves: d.pick(&[None, None, Some(1), Some(4)]), writes }),
            (2, owner, TopUp { cap, reads }),
            (2, owner, AddLeaves { cap, leaves: 2, reads }),
            (8, owner, AddWindows { caps: vec![cap], more: d.pick(&[1, 2, 15]) }),
            (10, holder, OpenWindows { cap }),
            (4, d.pick(&[owner, admin, anyone]), Renew { cap }),
            (4, d.pick(&[owner, admin, anyone]), RenewAlone { cap }),
            (5, d.pick(&[owner, holder, anyone]), Revoke { cap }),
            (2, d.pick(&[owner, admin, anyone]), RevokeHolder { holder: terms.to[0].clone() }),
            (1, owner, RevokeGrants { share: share(), only: (!d.one_in(4)).then(|| vec![cap]) }),
            (7, sender, ConfirmRequest { request }),
            (2, sender, RevokeRequest { request }),
            (2, holder, StartPortal(Portal { url: "https://portal.example/".into(), check_key: root })),
            (3, owner, MakeLink { cap, secret_hash: root, label: "a cut".into() }),
            (2, holder, RecordSent(vec![sent.clone()])),
            (2, holder, RecordUnconfirmed(vec![sent])),
        ]
    }

    #[rustfmt::skip]
    fn teams(&self, parts: &Parts, d: &mut Dice) -> Vec<Choice> {
        use TeamCommand::*;
        let Parts { admin, anyone, cap, .. } = *parts;
        let (chosen, member) = (d.pick(&["crew", "crew", "farm"]), d.pick(&["ann", "bob", "cy", anyone]));
        let team = || name(chosen);
        let invitation = match self.world.query(admin, Query::Invitations { cursor: 0 }) {
            Ok(Answer::Invitations(page)) => page.rows.first().map(|it| it.id),
            _ => None,
        };
        let choices = [
            (16, d.pick(&["ann", "bob", "ann", "bob", "cy"]), Draw { cap }),
            (1, anyone, Leave),
            (1, admin, Add { team: team(), limit: None }),
            (1, admin, Remove { team: team(), destroyed: d.one_in(4), heir: d.one_in(3).then(|| name(anyone)) }),
            (5, admin, AddMember { team: team(), device: name(member) }),
            (2, admin, TakeOut { team: team(), device: name(member) }),
            (2, admin, AddManager { team: team(), device: name(anyone), outside: d.one_in(2) }),
            (1, admin, DismissManager { team: team(), device: name(anyone) }),
            (1, admin, SetLimit { team: team(), limit: 1 + d.below(4) as u32 }),
            (2, d.pick(&[admin, anyone]), Invite { team: team(), secret_hash: secret_of(newcomer(d)), uses: 2 }),
        ];
        let cancel = invitation.map(|invitation| (1, admin, Cancel { invitation }));
        choices.into_iter().chain(cancel).map(|(weight, by, it)| (weight, by, Team(it))).collect()
    }

    #[rustfmt::skip]
    fn serving(&self, parts: &Parts, d: &mut Dice) -> Vec<Choice> {
        let Parts { admin, owner, server, root, folder, .. } = *parts;
        let (share, peer) = (|| parts.share.clone(), || name(server));
        let (previous, address) = (self.world.runs.get(server).copied(), || format!("{server}:1"));
        let machine = 1 + d.below(200) as u8;
        let location = place(d.pick(&[0, machine]), 0, 0);
        let release: Release = d.pick(&["0.6.0", "0.7.0", "0.8.0"]).parse().unwrap();
        let finding = d.pick(&[Finding::Whole, Finding::Damaged, Finding::Gone, Finding::Missed]);
        let mut choices = vec![
            (1, server, StartRun { previous, location, address: address() }),
            (5, server, StartRunOf { previous, location, address: address(), release }),
            (1, admin, RequireRelease(release)),
            (5, owner, Appoint { share: share(), peer: peer(), scope: scope(&[folder]) }),
            (5, owner, AppointOnDemand { share: share(), peer: peer(), scope: scope(&[folder]) }),
            (2, owner, Dismiss { share: share(), peer: peer() }),
            (1, d.pick(&[owner, admin, server]), RevokeHolder { holder: peer() }),
            (6, server, GrantFetches { share: share(), leaves: 2 }),
            (2, server, GrantCopy { share: share(), root, reads: 300 }),
            (2, server, SetConsent { peer: peer(), owners: d.one_in(2).then(|| vec![name(owner)]), consent: d.pick(&[Consent::Denied, Consent::Allowed { bytes: None }]) }),
            (2, owner, Receive { share: share(), scope: (!d.one_in(3)).then(|| scope(&[folder])) }),
            (1, owner, VerifyCopy { share: share(), peer: peer() }),
            (1, owner, CheckCopies { share: share() }),
            (2, server, ReportClaims { share: share(), findings: vec![(root, finding)] }),
            (1, server, ReportOldStore { share: share() }),
        ];
        choices.extend(previous.map(|run| (1, server, EndRun { run })));
        if let Ok(Answer::Appointments(all)) = self.world.query(server, Query::Appointments { cursor: 0 })
            && let Some(own) = all.rows.into_iter().find(|it| it.share == parts.share)
        {
            let report = CopyReport { target: own.target, state: CopyState::Complete, missing: None };
            choices.push((4, server, ReportCopy { share: share(), report }));
        }
        choices
    }

    #[rustfmt::skip]
    fn publishing(&self, parts: &Parts, d: &mut Dice) -> Vec<Choice> {
        let Parts { owner, cap, holder, writes, root, .. } = *parts;
        let (share, version) = (|| parts.share.clone(), Version { root, files: 1, bytes: 1 });
        let seen = match self.world.query(owner, Query::Basis(share())) {
            Ok(Answer::Basis(basis)) => basis,
            _ => Basis::default(),
        };
        let (basis, excludes) = (|| Box::new(seen.clone()), ShareExcludes::default);
        let (number, has_only_part, trace) = (1 + d.below(4), d.one_in(2), d.below(9));
        let (within, delivery) = ("a".parse().unwrap(), DeliveryName(d.below(9)));
        let touched = Touched::new(std::slice::from_ref(&within), 1);
        let delivered = Delivery { cap, within, marks: Vec::new(), message: "a take".into(), name: Some(delivery), has_repeats: false };
        let deliveries = Vec::from_iter(writes.then_some(delivered));
        let commit = writing::Commit { share: share(), basis: seen.clone(), version, excludes: excludes(), has_only_part, replaced: vec![trace], touched, reverts_to: d.one_in(4).then_some(number), deliveries };
        let history = vec![(GroupId([7; 16]), d.pick(&[1, 30]))];
        let later = Box::new(Published { history, version, excludes: excludes(), resumed: 0 });
        vec![
            (3, owner, Publish { share: share(), version }),
            (1, owner, PublishOn { share: share(), basis: basis(), version, excludes: excludes() }),
            (1, owner, PublishPart { share: share(), basis: basis(), version, excludes: excludes() }),
            (1, owner, PublishChanges { share: share(), basis: basis(), version, excludes: Box::default(), has_only_part, replaced: [trace].into() }),
            (4, owner, Commit(Box::new(commit))),
            (1, holder, SettleDelivery(delivery)),
            (1, owner, AddTraces { share: share(), traces: [(trace, number)].into() }),
            (2, owner, TakeUp { share: share(), later, has_only_part }),
            (1, owner, ReportWatch { share: share(), trouble: d.one_in(2).then(|| "the disk is away".into()) }),
            (1, owner, LeaveToMirrors { share: share(), has_left: has_only_part }),
            (1, owner, Prune { share: share(), keep: 1 }),
            (1, owner, PruneAsOf { share: share(), keep: 1, newest: number }),
            (1, owner, Unshare { share: share(), revoke: d.one_in(2) }),
            (3, owner, Tag { share: share(), tag: name("final"), number, root }),
            (1, owner, Untag { share: share(), tag: name("final") }),
        ]
    }
}

#[rustfmt::skip]
fn membership(parts: &Parts, d: &mut Dice) -> Vec<Choice> {
    let Parts { admin, owner, anyone, .. } = *parts;
    let (share, new) = (|| parts.share.clone(), newcomer(d));
    let (leaver, heir) = (name(d.pick(&[owner, anyone])), d.one_in(3).then(|| name(d.pick(&PEOPLE))));
    vec![
        (1, admin, Invite { name: name(new), secret_hash: secret_of(new), admin: d.one_in(3) }),
        (2, admin, InviteRelay { name: name(new), secret_hash: secret_of(new) }),
        (3, new, Join { secret: key(new).0 }),
        (2, new, StartRelay { address: "relay:1".into() }),
        (7, d.pick(&[owner, admin]), ChangeOwners { share: share(), add: vec![name(anyone)], remove: Vec::new() }),
        (4, d.pick(&[owner, admin]), ChangeOwners { share: share(), add: Vec::new(), remove: vec![leaver.clone()] }),
        (1, admin, ChangeOwnersKeepingGrants { share: share(), add: Vec::new(), remove: vec![name(owner)] }),
        (4, d.pick(&[admin, admin, "ann"]), RemoveDevice { name: leaver, destroyed: d.one_in(4), heir }),
        (1, admin, SetLimits { device: name(owner), capabilities: Some(d.pick(&[3, 10, 1_000])), connections: None }),
    ]
}

fn newcomer(dice: &mut Dice) -> &'static str {
    dice.pick(&["eve", "fay"])
}

fn secret_of(device: &str) -> Hash {
    Hash(blake3::hash(&key(device).0).into())
}
