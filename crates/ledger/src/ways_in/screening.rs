//! What the leader judges before it logs a command. Replicas never repeat these checks, so they may
//! change from one release to the next.

use std::collections::BTreeSet;

use countdown_catalogue::lookalikes::ORDERS;
use countdown_catalogue::pages::encoded_size;
use countdown_model::command::{Command, Version};
use countdown_model::fetching::ANY_LIVE;
use countdown_model::following::NEWEST;
use countdown_model::limits::{COMMAND_BYTES, DEPTH, HOLDERS_PER_CALL, MIRROR_CAPABILITIES};
use countdown_model::team::TeamCommand;
use countdown_model::writing::{CREATES, OVERWRITES};
use countdown_model::{CapId, Name, Refusal, Release};
use countdown_tables::DeviceRef;

use crate::call::unfinished;
use crate::state::{Admission, Ledger};
use crate::steps::Request;

/// Every refill is checked against every fence, so one device may not have more under way.
const LARGE_COMMANDS_PER_DEVICE: usize = 8;

/// These stand in a capability in place of a root.
const NO_ROOTS: [countdown_model::Hash; 4] = [NEWEST, ANY_LIVE, CREATES, OVERWRITES];

impl Ledger {
    /// Refuses a command that is too large for the log, or that brings a name which is not fit.
    /// Keeps one out of the log that could only be told to wait.
    pub fn screen(&self, request: &Request) -> Result<(), Refusal> {
        if encoded_size(&request.command) > COMMAND_BYTES {
            return Err(Refusal::over_limit("bytes in a command", COMMAND_BYTES));
        }
        // A repeat gets its first result, and a caller without the right learns of no name.
        let Some(by) = self.first_sent_by(request.by, request.id) else {
            let waits = self.is_under_way(request.by, request.id);
            return if waits { Err(unfinished()) } else { Ok(()) };
        };
        if self.has_too_much_under_way(by, &request.command)
            || self.waits_for_closing(&request.command)
        {
            return Err(unfinished());
        }
        if let Some((share, version)) = publication(&request.command) {
            require_root(version)?;
            return self.shares.lookalikes.require_distinct(share, "share", &ORDERS);
        }
        if let Some((parent, issue, _)) = request.command.delegation() {
            return self.require_a_level_for_members(by, parent, &issue.to);
        }
        match (&request.command, self.admission(request.by)) {
            (Command::RequireRelease(release), Admission::Admin) if *release > Release::THIS => {
                Err(Refusal::BadInput(format!(
                    "the leading grantor runs release {}, which is older; upgrade the grantors first",
                    Release::THIS
                )))
            }
            (
                Command::Invite { name, .. } | Command::InviteRelay { name, .. },
                Admission::Admin,
            ) => {
                self.devices.lookalikes.require_distinct(name, "device", &ORDERS)?;
                self.devices.lookalikes.require_unlike_members(name)
            }
            (Command::TakeUp { later, .. }, _) => require_root(&later.version),
            (Command::Revoke { cap }, _) => self.require_no_renewed_window(by, *cap),
            (
                Command::Appoint { share, peer, .. } | Command::AppointOnDemand { share, peer, .. },
                _,
            ) => self.require_consent(by, share, peer),
            (Command::Team(TeamCommand::Add { team, .. }), Admission::Admin) => {
                self.devices.lookalikes.require_distinct(&team.as_team()?, "team", &ORDERS)?;
                self.devices.lookalikes.require_distinct_members(team)
            }
            (Command::Grant { share, issue, for_mirror: true }, _) => {
                self.require_room_on_mirrors(share, &issue.to)
            }
            (Command::GrantCopy { share, .. }, _) => {
                self.require_room_on_mirrors(share, &[self.devices[by].name.clone()])
            }
            _ => Ok(()),
        }
    }

    /// Whether `command` replaces an open invitation, or begins a share anew. A late command from
    /// before it must not end what it begins.
    pub fn starts_anew(&self, command: &Command) -> bool {
        let is_over = |name| self.shares.named(name).map_or(true, |share| self.is_ended(share));
        self.replaces_invitation(command) || publication(command).is_some_and(|it| is_over(it.0))
    }

    /// Nothing is read under a team's capability itself, but under its members' leaves.
    fn require_a_level_for_members(
        &self,
        by: DeviceRef,
        parent: CapId,
        holders: &[Name],
    ) -> Result<(), Refusal> {
        let own = self.own_leaf(by, parent).and_then(|it| self.visible(by, it));
        let is_deep = |slot| self.caps.lineage(slot).count() + 2 > DEPTH;
        if holders.iter().any(Name::is_team) && own.is_ok_and(is_deep) {
            return Err(Refusal::over_limit(
                "levels of delegation, of which a team takes two",
                DEPTH,
            ));
        }
        Ok(())
    }

    /// Each change to an appointment goes through all that its mirror holds for the share. Any other
    /// fault is left for the command.
    fn require_room_on_mirrors(&self, share: &Name, peers: &[Name]) -> Result<(), Refusal> {
        let Ok(share) = self.shares.named(share) else { return Ok(()) };
        let peers =
            peers.iter().take(HOLDERS_PER_CALL).filter_map(|it| self.devices.named(it).ok());
        let is_full = |peer| {
            let held = self.held_for_mirroring(share, peer);
            held.filter(|cap| self.caps[*cap].in_force()).nth(MIRROR_CAPABILITIES - 1).is_some()
        };
        if BTreeSet::from_iter(peers).into_iter().any(is_full) {
            return Err(Refusal::over_limit("capabilities of one mirror", MIRROR_CAPABILITIES));
        }
        Ok(())
    }

    /// Works out what [`Self::screen`] needs and a snapshot lacks.
    pub(crate) fn index_names(&mut self) {
        let devices = &mut self.devices;
        devices.lookalikes = devices.by_name.keys().chain(devices.invited.keys()).collect();
        self.shares.lookalikes = self.shares.by_name.keys().collect();
    }

    /// Whether `command` must wait for earlier large ones of its device.
    pub(crate) fn has_too_much_under_way(&self, by: DeviceRef, command: &Command) -> bool {
        use Command::{Appoint, Delegate, Dismiss, Grant, Renew, RenewAlone, Revoke, RevokeHolder};
        let sweeps = || self.sweeps.pending.iter().filter(|sweep| sweep.by == by).count();
        let under_way = match command {
            Revoke { .. } | RevokeHolder { .. } | Renew { .. } | RenewAlone { .. } => sweeps(),
            Appoint { .. } | Dismiss { .. } | Command::Unshare { .. } => sweeps(),
            Command::RevokeRequest { .. } => sweeps(),
            Command::RevokeGrants { .. } | Command::SetConsent { .. } => sweeps(),
            Command::ChangeOwners { .. } | Command::ChangeOwnersKeepingGrants { .. } => sweeps(),
            Grant { issue, .. }
            | Delegate { issue, .. }
            | Command::GrantVersion { issue, .. }
            | Command::DelegatePinned { issue, .. }
            | Command::DelegateOfKind { issue, .. }
                if issue.to.len() > self.holders_in_slice() =>
            {
                self.bulk_issues.of(by).count()
            }
            _ => 0,
        };
        under_way >= LARGE_COMMANDS_PER_DEVICE
    }
}

/// The share that `command` publishes, and its next version.
fn publication(command: &Command) -> Option<(&Name, &Version)> {
    match command {
        Command::Publish { share, version }
        | Command::PublishOn { share, version, .. }
        | Command::PublishPart { share, version, .. }
        | Command::PublishChanges { share, version, .. } => Some((share, version)),
        Command::Commit(it) => Some((&it.share, &it.version)),
        _ => None,
    }
}

fn require_root(version: &Version) -> Result<(), Refusal> {
    if NO_ROOTS.contains(&version.root) {
        return Err(Refusal::BadInput("no version can have that root".into()));
    }
    Ok(())
}
