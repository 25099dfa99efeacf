//! What the end of a device or of its ownership has ended with it, and what it has left in force.

use std::collections::{BTreeMap, BTreeSet};

use countdown_client::Client;
use countdown_model::oversight::{Reader, TopUpView};
use countdown_model::query::{Appointee, DeviceRole, RoleFate, UnheldShare};
use countdown_model::{Name, Refusal, escape};
use serde_json::{Value, json};

use crate::output::{counted, word};

/// Of some removed devices.
#[derive(Default)]
pub struct Leftovers {
    unheld: Vec<UnheldShare>,
    roles: Vec<Appointee>,
    top_ups: Vec<(Name, TopUpView)>,
    /// Those of the owners whose role has ended.
    grants: Vec<Reader>,
    /// If it was an administrator: the grantors' addresses, and the relays. Nothing says who added them.
    grantors: Vec<String>,
    relays: Vec<Name>,
}

impl Leftovers {
    pub async fn of(client: &Client, leavers: &[Name]) -> Result<Self, Refusal> {
        let mut left = Self::default();
        for leaver in leavers {
            left.add(client, leaver).await?;
        }
        Ok(left)
    }

    async fn add(&mut self, client: &Client, leaver: &Name) -> Result<(), Refusal> {
        let (mut unheld, roles, device) = tokio::try_join!(
            client.unheld_shares(leaver.clone()),
            client.appointees(leaver.clone()),
            client.device(leaver.clone()),
        )?;
        let mut former_owners = BTreeMap::<_, Vec<_>>::new();
        for Appointee { device, role, share, fate, .. } in &roles {
            if let (DeviceRole::Owner, RoleFate::Ended, Some(share)) = (role, fate, share) {
                former_owners.entry(share.clone()).or_default().push(device.clone());
            }
        }
        unheld.retain(|it| !self.unheld.contains(it));
        self.unheld.extend(unheld);
        self.roles.extend(roles);
        for (share, owners) in &former_owners {
            self.grants.extend(client.grants_by(share.clone(), owners).await?);
        }
        for giver in BTreeSet::from_iter(former_owners.values().flatten().chain([leaver])) {
            let has_left = |share| former_owners.get(share).is_some_and(|it| it.contains(giver));
            let all = client.top_ups_by(giver.clone()).await?;
            let shown = all.iter().filter(|it| giver == leaver || has_left(&it.share));
            self.top_ups.extend(shown.map(|it| (giver.clone(), it.clone())));
        }
        if device.admin {
            self.relays = client.relays().await?.into_iter().map(|it| it.name).collect();
            let grantors = client.group().roster().members;
            self.grantors = grantors.iter().map(|it| escape(&it.address).into()).collect();
        }
        Ok(())
    }

    pub fn add_to(&self, value: &mut Value) {
        add_roles(&self.roles, value);
        value["top_ups"] = json!(Vec::from_iter(self.top_ups.iter().map(|(_, it)| it)));
        value["grants_kept"] = json!(self.grants);
        value["grantors_kept"] = json!(self.grantors);
        value["relays_kept"] = json!(self.relays);
        value["unheld"] = json!(self.unheld);
    }

    pub fn describe(&self, leaver: &Name, has_heir: bool) -> Vec<String> {
        let mut lines = Vec::new();
        // An heir takes things over as they are.
        if !has_heir {
            lines.extend(self.roles.iter().map(describe_appointee));
            lines.extend(self.grants.iter().map(describe_grant));
            lines.extend(self.top_ups.iter().map(|(by, it)| describe_top_up(by, it)));
            let relays = Vec::from_iter(self.relays.iter().map(Name::to_string));
            for (kind, all, cure) in
                [("grantors", &self.grantors, "grantor remove"), ("relays", &relays, "remove")]
            {
                lines.extend((!all.is_empty()).then(|| {
                    format!(
                        "{leaver} could add {kind}, and these stay: {}; `countdown {cure}` ends \
                         any that it runs",
                        all.join(", ")
                    )
                }));
            }
        }
        lines.extend(self.unheld.iter().map(describe_unheld));
        lines
    }
}

pub fn add_roles(roles: &[Appointee], value: &mut Value) {
    let (ended, kept): (Vec<_>, Vec<_>) = roles.iter().partition(|it| it.fate.has_ended());
    value["appointees"] = json!(kept);
    value["roles_ended"] = json!(ended);
}

/// A grant that has outlasted its issuer's ownership.
pub fn describe_grant(Reader { id, holder, granted_by, follows, .. }: &Reader) -> String {
    let by = granted_by.as_ref().map_or("", Name::as_str);
    let following = if *follows { " and follows new versions" } else { "" };
    format!("{by} granted {id} to {holder}, and that stays{following}")
}

pub fn describe_top_up(by: &Name, top_up: &TopUpView) -> String {
    let TopUpView { id, ref holder, reads, taken_back, leaves, leaves_taken_back, revoked, .. } =
        *top_up;
    let (reads, leaves, fate) = match (reads, leaves, revoked) {
        (.., true) => (
            reads + taken_back,
            leaves + leaves_taken_back,
            "it is revoked, as part of that was used or passed on",
        ),
        (0, 0, false) if top_up.owed > 0 => (
            taken_back,
            leaves_taken_back,
            "that was taken back, unless peers report that they served some, which revokes it",
        ),
        (0, 0, false) => (taken_back, leaves_taken_back, "that was taken back"),
        (.., false) => (reads, leaves, "that stays"),
    };
    let added = [(reads, "read"), (leaves.into(), "leaf")].into_iter().filter(|it| it.0 > 0);
    let added = Vec::from_iter(added.map(|(count, noun)| counted(count, noun)));
    if added.is_empty() && revoked {
        return format!(
            "{by} may have added to {id} of {holder} before an upgrade, so it is revoked"
        );
    }
    let added = if added.is_empty() { "windows".into() } else { added.join(" and ") };
    format!("{by} added {added} to {id} of {holder}, and {fate}")
}

fn describe_unheld(UnheldShare { share, newest, latest_whole }: &UnheldShare) -> String {
    let way_out = match latest_whole {
        Some(number) => {
            format!("`countdown grant {share} --version {number}` grants the latest that one does")
        }
        None => "share it again, or add a mirror that has it".into(),
    };
    format!("no peer holds all of version {newest}, the newest of {share}; {way_out}")
}

pub fn describe_appointee(appointee: &Appointee) -> String {
    let Appointee { device, role, share, on_demand, by, fate } = appointee;
    let role = if *on_demand { "on-demand mirror".into() } else { word(role) };
    let of = share.as_ref().map(|share| format!(" of {share}")).unwrap_or_default();
    let fate = match fate {
        RoleFate::Stays => "stays",
        RoleFate::Ending => "is about to end",
        RoleFate::Ended => "has ended",
        RoleFate::EndedWithVersion(number) => &format!(
            "has ended. No other mirror has version {number}; `countdown mirror add` has it serve \
             its versions again"
        ),
        RoleFate::OtherGiver => "stays, as another device gave it too",
        RoleFate::Remover => "stays, as it is the remover",
        RoleFate::LastOwner => "stays, as the share would have no owner otherwise",
        RoleFate::OnlyCopy => {
            "stays and gets new versions, as no other peer is known to have all of the newest version"
        }
    };
    format!("{by} made {device} {role}{of}, and that {fate}")
}
