//! Removing devices and changing owners, with all that ends when a role does.

use countdown_model::command::{Command, Done, Receipt};
use countdown_model::query::RoleFate;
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
        let remove = async |destroyed| {
            let (name, heir) = (name.clone(), heir.clone());
            match self.group().command(Command::RemoveDevice { name, destroyed, heir }).await? {
                Done::Removed { receipt, shares } => Ok((receipt, shares)),
                _ => Err(unexpected()),
            }
        };
        let (mut receipt, shares) = remove(destroyed).await?;
        // Each repeat ends a slice of the roles.
        while heir.is_none() && self.has_roles_to_end(&name).await? {
            let next = remove(false).await?.0;
            receipt = Receipt { revoked: receipt.revoked + next.revoked, ..next };
        }
        Ok((receipt, shares))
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

    pub(crate) async fn has_roles_to_end(&self, name: &Name) -> Result<bool, Refusal> {
        match self.appointees(name.clone()).await {
            Ok(all) => Ok(all.iter().any(|it| it.fate == RoleFate::Ending)),
            // It was an invitation, or this device is a manager, which removes none that gave a role.
            Err(Refusal::NoSuchName(_) | Refusal::Denied(_)) => Ok(false),
            Err(refusal) => Err(refusal),
        }
    }
}
