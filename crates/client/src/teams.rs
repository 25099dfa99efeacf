//! Teams and invitations. Each `team` is a name without `team:`.
//!
//! To grant to a team, name [`Name::as_team`] as the holder. A member then reads, writes and delegates
//! with the grant's own id.

use countdown_model::command::{Command, Done, LeaveReceipt, Receipt};
use countdown_model::query::{Answer, Page, Query};
use countdown_model::team::{InvitationView, TeamCommand, TeamReceipt, TeamView};
use countdown_model::{InvitationId, Name, Refusal};

use crate::queries::{ask, ask_all};
use crate::{Client, Invitation, unexpected};

impl Client {
    /// Makes a team. With no `limit` on devices it has room for 16, and for any more that an
    /// administrator admits. For administrators.
    pub async fn add_team(&self, team: Name, limit: Option<u32>) -> Result<(), Refusal> {
        self.plain(Command::Team(TeamCommand::Add { team, limit })).await
    }

    /// Sets how many devices a team may have at once. For administrators.
    pub async fn limit_team(&self, team: Name, limit: u32) -> Result<(), Refusal> {
        self.plain(Command::Team(TeamCommand::SetLimit { team, limit })).await
    }

    /// Puts a device that has no team in this one. For administrators.
    pub async fn add_to_team(&self, team: Name, device: Name) -> Result<(), Refusal> {
        self.plain(Command::Team(TeamCommand::AddMember { team, device })).await
    }

    /// Takes a device out of a team, and revokes all that it has of the team's. For administrators.
    pub async fn take_out_of_team(&self, team: Name, device: Name) -> Result<Receipt, Refusal> {
        self.revoking(Command::Team(TeamCommand::TakeOut { team, device })).await
    }

    /// Lets a device invite to a team and remove its members. It also becomes a member, unless it
    /// stays `outside`. For administrators.
    pub async fn add_manager(
        &self,
        team: Name,
        device: Name,
        outside: bool,
    ) -> Result<(), Refusal> {
        self.plain(Command::Team(TeamCommand::AddManager { team, device, outside })).await
    }

    /// Ends that, and the device's invitations. Those that it admitted stay.
    pub async fn dismiss_manager(&self, team: Name, device: Name) -> Result<(), Refusal> {
        self.plain(Command::Team(TeamCommand::DismissManager { team, device })).await
    }

    /// Makes an invitation with which `uses` devices can join a team. For its managers and administrators.
    pub async fn invite_to_team(&self, team: Name, uses: u32) -> Result<Invitation, Refusal> {
        self.invite_by(|secret_hash| Command::Team(TeamCommand::Invite { team, secret_hash, uses }))
            .await
    }

    /// Ends an open invitation. The devices that have used it stay.
    pub async fn cancel_invitation(&self, invitation: InvitationId) -> Result<(), Refusal> {
        self.plain(Command::Team(TeamCommand::Cancel { invitation })).await
    }

    /// Like [`Self::remove_and_transfer`] for every member, in one record that also ends the team's
    /// capabilities and invitations. Safe to repeat. For administrators.
    pub async fn remove_team(
        &self,
        team: Name,
        destroyed: bool,
        heir: Option<Name>,
    ) -> Result<TeamReceipt, Refusal> {
        match self
            .group()
            .command(Command::Team(TeamCommand::Remove { team, destroyed, heir }))
            .await?
        {
            Done::TeamRemoved(receipt) => Ok(*receipt),
            _ => Err(unexpected()),
        }
    }

    /// Removes this device, with all that a removal ends. Refused if no administrator would remain, and
    /// for the last owner of a share. Gives no receipt if the device was removed already.
    pub async fn leave(&self) -> Result<Option<LeaveReceipt>, Refusal> {
        match self.group().command(Command::Team(TeamCommand::Leave)).await {
            Ok(Done::Left(receipt)) => Ok(Some(*receipt)),
            Ok(_) => Err(unexpected()),
            Err(Refusal::Removed) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    /// All teams for an administrator, and otherwise those that this device is in or manages.
    pub async fn teams(&self) -> Result<Vec<TeamView>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Teams { cursor }, Teams)
    }

    /// How many devices the holder `team:NAME` has, if this device is in it, manages it or owns a share.
    pub async fn team_size(&self, holder: Name) -> Result<Option<u32>, Refusal> {
        ask!(self.group(), Query::TeamSize(holder), TeamSize)
    }

    /// The open invitations that this device may cancel.
    pub async fn invitations(&self) -> Result<Vec<InvitationView>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Invitations { cursor }, Invitations)
    }
}
