//! The part of a fixture's story with teams, links, write grants, reserves, debts and edits.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use countdown_client::{Client, Invitation};
use countdown_model::command::{Command, Done, Issue, RequestName};
use countdown_model::excludes::Basis;
use countdown_model::history::Touched;
use countdown_model::portal::{Portal, SentFile};
use countdown_model::refill::Report;
use countdown_model::team::TeamCommand;
use countdown_model::writing::{CREATES, Commit, Delivery, DeliveryName, OVERWRITES};
use countdown_model::{CapId, Hash, Name, Scope};
use countdown_wire::Home;

use crate::stage::{Stage, name};
use crate::{hold_units, issue, version};

/// The devices of one telling of the story. Each name starts with `prefix`.
pub struct Cast<'a> {
    pub stage: &'a Stage,
    /// For the homes that the fixture does not keep.
    pub homes: &'a Path,
    pub owner: &'a Client,
    pub prefix: &'a str,
}

impl Cast<'_> {
    /// Leaves a team with a manager, drawn leaves, a leaver and an open invitation, and a removed
    /// team whose name a new one has taken.
    pub async fn form_teams(&self) -> Result<()> {
        let (owner, share) = (self.owner, self.publish("teams", 20).await?);
        let (crew, vendor) = (self.name("crew"), self.name("vendor"));
        let mut members = Vec::new();
        owner.add_team(crew.clone(), Some(9)).await?;
        for device in ["member", "quitter", "outcast"].map(|it| self.name(it)) {
            members.push(self.join(device.as_str()).await?);
            owner.add_to_team(crew.clone(), device).await?;
        }
        let manager = self.join(self.name("manager").as_str()).await?;
        owner.add_manager(crew.clone(), self.name("manager"), false).await?;
        manager.invite_to_team(crew.clone(), 2).await?;

        let cap = owner.grant(share.clone(), to_team(&crew, 700)?).await?[0];
        let mut leaves = Vec::new();
        for member in &members {
            leaves.push(issued(member, Command::Team(TeamCommand::Draw { cap })).await?);
        }
        let loan = issue(self.name("manager").as_str(), 21, &[]);
        members[1].delegate(leaves[1], loan, true).await?;
        owner.renew(leaves[0]).await?;
        members[1].leave().await?;
        owner.take_out_of_team(crew, self.name("outcast")).await?;

        owner.add_team(vendor.clone(), None).await?;
        self.accept("temp", &owner.invite_to_team(vendor.clone(), 3).await?).await?;
        owner.grant(share, to_team(&vendor, 22)?).await?;
        owner.remove_team(vendor.clone(), false, None).await?;
        Ok(owner.add_team(vendor, None).await?)
    }

    /// Leaves a portal with a renewed link and a revoked one, each with a delivery.
    pub async fn make_links(&self) -> Result<()> {
        let (share, device) = (self.publish("cut", 21).await?, self.name("portal"));
        let portal = self.join(device.as_str()).await?;
        let place = Portal { url: "https://portal.example/".into(), check_key: Hash([3; 32]) };
        portal.group().command(Command::StartPortal(place.clone())).await?;
        let mut links = Vec::new();
        for id in [1, 2] {
            let link = self.owner.grant(share.clone(), issue(device.as_str(), 23, &[])).await?[0];
            self.owner.make_link(&place, link, format!("the client's cut, n° {id}")).await?;
            let (path, hash, in_parts) = ("cut.mov".parse()?, Hash([4; 32]), id == 2);
            let file = SentFile { id, link, path, hash, bytes: 9, in_parts, unix_ms: 1 << 40 };
            portal.record_sent(vec![file]).await?;
            links.push(link);
        }
        self.owner.renew(links[0]).await?;
        Ok(self.owner.revoke(links[1]).await.map(drop)?)
    }

    /// Leaves a receiver, write grants of both kinds with children, traces of withdrawn files, and a
    /// request that was revoked before it came.
    pub async fn grant_writes_and_withdraw(&self) -> Result<()> {
        let (owner, share, device) = (self.owner, self.name("renders"), self.name("writer"));
        let writer = self.join(device.as_str()).await?;
        for command in [
            Command::PublishChanges {
                share: share.clone(),
                basis: Box::default(),
                version: version(22),
                excludes: Box::default(),
                has_only_part: false,
                replaced: [31, 32].into(),
            },
            Command::AddTraces { share: share.clone(), traces: [(33, 1)].into() },
            Command::Receive { share: share.clone(), scope: Some(Scope::parse(["sh030"])?) },
            Command::GrantLookup { share: share.clone(), root: version(22).root, scope: None },
            Command::PruneAsOf { share: share.clone(), keep: 1, newest: 1 },
            Command::RevokeRequest { request: RequestName::from_random(rand::random()) },
        ] {
            owner.group().command(command).await?;
        }
        for root in [CREATES, OVERWRITES] {
            let terms = |writes| issue(device.as_str(), writes, &["sh030/v001"]);
            let grant = Command::GrantVersion { share: share.clone(), root, issue: terms(400) };
            writer.delegate_writes(issued(owner, grant).await?, terms(24), false).await?;
        }
        Ok(())
    }

    /// Leaves two reserves on a peer. One is of a top-up that was taken back, so its count owes it.
    pub async fn leave_a_reserve_and_a_debt(&self) -> Result<()> {
        let (owner, share) = (self.owner, self.publish("plates", 23).await?);
        let [server, giver, agent] = ["server", "giver", "agent"].map(|it| self.name(it));
        let (peer, co_owner) =
            (self.join(server.as_str()).await?, self.join(giver.as_str()).await?);
        owner.appoint(share.clone(), server, Scope::everything()).await?;
        let (add, remove) = (vec![giver.clone()], Vec::new());
        owner.group().command(Command::ChangeOwners { share: share.clone(), add, remove }).await?;
        let large = owner.grant(share.clone(), issue(agent.as_str(), 100_000, &[])).await?[0];
        let small = owner.grant(share, issue(agent.as_str(), 100, &[])).await?[0];
        co_owner.top_up(small, 100_000).await?;
        let busy = |cap| Report { cap, want: 48, recent: 500, depots: 1, ..Report::default() };
        hold_units(peer.group(), &[busy(large), busy(small)]).await?;
        owner.remove_device(giver, false).await?;
        for cap in [large, small] {
            let units = owner.show(cap).await?.units;
            ensure!(units.outstanding > 100, "no reserve is out: {units:?}");
        }
        Ok(())
    }

    /// Leaves an edit capability with a child and a named delivery, a tag, and a reader's further windows.
    pub async fn edit_tag_and_open_windows(&self) -> Result<()> {
        let (owner, share) = (self.owner, self.publish("comp", 24).await?);
        let (device, command) = (self.name("artist"), async |it| owner.group().command(it).await);
        let artist = self.join(device.as_str()).await?;
        command(Command::Receive { share: share.clone(), scope: Some(Scope::everything()) })
            .await?;
        let terms = |reads| issue(device.as_str(), reads, &["sh040"]);
        let grant = Command::GrantEdit { share: share.clone(), issue: terms(900), writes: 90 };
        let parent = issued(owner, grant).await?;
        issued(
            &artist,
            Command::DelegateEdit { parent, issue: terms(25), writes: 5, pooled: false },
        )
        .await?;
        let Some(cap) = owner.show(parent).await?.other_half else { bail!("it has one half") };
        let delivery = Delivery {
            cap,
            within: "sh040".parse()?,
            marks: Vec::new(),
            message: "soften the edge".into(),
            name: Some(DeliveryName(1 << 40)),
            has_repeats: false,
        };
        command(Command::Commit(Box::new(Commit {
            share: share.clone(),
            basis: Basis { newest: Some(version(24).root), excludes: None },
            version: version(25),
            excludes: Default::default(),
            has_only_part: false,
            replaced: vec![34],
            touched: Touched::new(&["sh040".parse()?], 1),
            reverts_to: None,
            deliveries: vec![delivery],
        })))
        .await?;
        artist.group().command(Command::SettleDelivery(DeliveryName(2 << 40))).await?;
        owner.appoint(share.clone(), self.name("server"), Scope::everything()).await?;
        let (tag, root) = (name("review"), version(25).root);
        command(Command::Tag { share: share.clone(), tag, number: 2, root }).await?;
        let cap = owner.grant(share, terms(26)).await?[0];
        command(Command::AddWindows { caps: vec![cap], more: 2 }).await?;
        issued(&artist, Command::OpenWindows { cap }).await.map(drop)
    }

    pub async fn join(&self, device: &str) -> Result<Client> {
        self.accept(device, &self.owner.invite(name(device), false).await?).await
    }

    async fn accept(&self, home: &str, invitation: &Invitation) -> Result<Client> {
        let home = Home::new(self.homes.join(home));
        Ok(Client::join_over(&home, self.stage.network_of(&home)?, invitation).await?.0)
    }

    async fn publish(&self, share: &str, seed: u8) -> Result<Name> {
        self.owner.publish(self.name(share), version(seed)).await?;
        Ok(self.name(share))
    }

    fn name(&self, role: &str) -> Name {
        name(&format!("{}-{role}", self.prefix))
    }
}

fn to_team(team: &Name, reads: u64) -> Result<Issue> {
    Ok(Issue { to: vec![team.as_team()?], reads, scope: None, leaves: None })
}

async fn issued(by: &Client, command: Command) -> Result<CapId> {
    let Done::Issued(ids) = by.group().command(command).await? else { bail!("nothing was issued") };
    Ok(ids[0])
}
