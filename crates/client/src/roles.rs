//! Removing devices and changing owners, with all that ends when a role does.

use countdown_model::command::{Command, Done, Receipt};
use countdown_model::{Name, Refusal};

use crate::{Client, unexpected};

impl Client {
    /// Removes a device, revokes all that it holds or granted, and ends the roles that rested on it,
    /// apart from those that [`Self::appointees`] then shows as kept. With `destroyed`, the units that
    /// it held as a peer are forfeited. The shares that only it owns pass to the caller, with their
    /// capabilities revoked and their mirrors dismissed.
    pub async fn remove_device(&self, name: Name, destroyed: bool) -> Result<Receipt, Refusal> {
        Ok(self.remove_and_transfer(name, destroyed, None).await?.0)
    }

    /// Like [`Self::remove_device`], but with an `heir` the shares, grants and roles pass to that
    /// device as they are. Also returns the shares that were passed on.
    pub async fn remove_and_transfer(
        &self,
        name: Name,
        destroyed: bool,
        heir: Option<Name>,
    ) -> Result<(Receipt, Vec<Name>), Refusal> {
        match self.group().command(Command::RemoveDevice { name, destroyed, heir }).await? {
            Done::Removed { receipt, shares } => Ok((receipt, shares)),
            _ => Err(unexpected()),
        }
    }

    /// Changes who may publish, grant, top up and appoint for a share. For its owners and for
    /// administrators. Safe to repeat.
    ///
    /// What a former owner granted to itself is revoked, and so are the following capabilities that
    /// it holds or granted.
    pub async fn change_owners(
        &self,
        share: Name,
        add: Vec<Name>,
        remove: Vec<Name>,
    ) -> Result<(), Refusal> {
        self.replace_owners(share, add, remove, false).await.map(drop)
    }

    /// Like [`Self::change_owners`], with a receipt. With `keep_grants`, all that a former owner
    /// granted to others stays.
    pub async fn replace_owners(
        &self,
        share: Name,
        add: Vec<Name>,
        remove: Vec<Name>,
        keep_grants: bool,
    ) -> Result<Receipt, Refusal> {
        let command = match keep_grants {
            true => Command::ChangeOwnersKeepingGrants { share, add, remove },
            false => Command::ChangeOwners { share, add, remove },
        };
        match self.group().command(command).await? {
            Done::Revoked(receipt) => Ok(receipt),
            Done::Ok => Ok(Receipt::default()),
            _ => Err(unexpected()),
        }
    }
}
