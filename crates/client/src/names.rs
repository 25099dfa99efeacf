//! What a share's name stands for on this device.

use countdown_model::query::{CapState, CapView};
use countdown_model::writing::{Rights, only_reads};
use countdown_model::{CapId, Name, Refusal, Scope, ShareId};

use crate::Client;

/// What a user has named in place of a capability.
#[derive(Clone, Debug)]
pub enum Meant {
    Id(CapId),
    /// A share that this device owns.
    Owned(Name),
    /// Its capabilities of one share, of the kind that was asked for. Those with most left come first.
    Held(Vec<CapView>),
}

impl Client {
    /// Takes `text` for a share's name, or for an id or its start. The caller `writes`, or else reads.
    pub async fn meant_by(&self, text: &str, writes: bool) -> Result<Meant, Refusal> {
        let name = text.parse::<Name>().ok().filter(|_| text.parse::<CapId>().is_err());
        let Some(name) = name else { return self.meant_id(text, writes).await };
        let (share, myself, held) =
            tokio::join!(self.share(name.clone()), self.myself(), self.holdings());
        let (myself, mut held) = (myself?.name, held?);
        let share = match share {
            Err(Refusal::NoSuchName(_)) => None,
            share => Some(share?),
        };
        let is_owner = share.as_ref().is_some_and(|it| it.owners.contains(&myself));
        let prefix = text.to_ascii_lowercase();
        let alike = held.iter().map(|it| it.id).find(|id| id.to_string().starts_with(&prefix));
        held.retain(|it| it.share == name && !it.terms.for_mirror && it.label.is_none());
        if !is_owner && held.is_empty() {
            let may_be_an_id = text.len() < 16 && text.bytes().all(|it| it.is_ascii_hexdigit());
            return match share {
                Some(_) if alike.is_none() => Err(Refusal::Denied(format!(
                    "this device has no live capability of `{name}`; ask an owner for one"
                ))),
                _ if may_be_an_id => self.meant_id(text, writes).await,
                _ => Err(Refusal::BadInput(format!(
                    "`{name}` is no share, and not a capability id; `countdown caps` lists yours"
                ))),
            };
        }
        if let Some(id) = alike {
            return Err(Refusal::BadInput(format!(
                "`{name}` is a share, and also the start of the capability {id}; give a whole id, \
                 which `countdown caps` lists"
            )));
        }
        if is_owner {
            return Ok(Meant::Owned(name));
        }
        let held = of_kind(&name, held, writes)?;
        Ok(Meant::Held(if writes { with_writes_left(held) } else { self.unreplaced(held).await? }))
    }

    /// Leaves out each pinned capability that is used up, if the others have all its paths, in its
    /// version or a later one. Without any other, its paths would seem absent, or go back a version.
    async fn unreplaced(&self, held: Vec<CapView>) -> Result<Vec<CapView>, Refusal> {
        let is_spent = |it: &CapView| it.state == CapState::Exhausted && !it.follows;
        let (spent, mut kept): (Vec<_>, Vec<_>) = held.into_iter().partition(is_spent);
        let mut needed = Vec::new();
        for old in spent {
            if !self.is_replaced(&old, &kept).await? {
                needed.push(old);
            }
        }
        kept.extend(needed);
        Ok(kept)
    }

    async fn is_replaced(&self, old: &CapView, others: &[CapView]) -> Result<bool, Refusal> {
        let (mut paths, mut frames) = (Vec::new(), Vec::new());
        for new in others {
            if new.terms.scope.meets(&old.terms.scope)
                && (new.follows
                    || new.terms.root == old.terms.root
                    || self.capability(new.id).published().await?
                        > self.capability(old.id).published().await?)
            {
                paths.extend_from_slice(new.terms.scope.paths());
                frames.extend_from_slice(new.terms.scope.frames());
            }
        }
        let has_any = !paths.is_empty() || !frames.is_empty();
        Ok(has_any && Scope::new(paths, frames)?.first_outside(&old.terms.scope).is_none())
    }

    /// What this device may deliver under, in the share with this number.
    pub async fn writers_of(&self, share: ShareId) -> Result<Meant, Refusal> {
        let (shares, myself, mut held) =
            tokio::try_join!(self.shares(), self.myself(), self.holdings())?;
        if let Some(owned) =
            shares.into_iter().find(|it| it.id == share && it.owners.contains(&myself.name))
        {
            return Ok(Meant::Owned(owned.name));
        }
        held.retain(|it| it.terms.share == share && !it.terms.for_mirror);
        let Some(name) = held.first().map(|it| it.share.clone()) else {
            let why =
                "this device has no live capability of that folder's share; ask an owner for one";
            return Err(Refusal::Denied(why.into()));
        };
        Ok(Meant::Held(with_writes_left(of_kind(&name, held, true)?)))
    }

    /// An edit capability is known by the half that reads, so a reader asks nothing more.
    async fn meant_id(&self, text: &str, writes: bool) -> Result<Meant, Refusal> {
        let id = self.resolve(text).await?;
        if !writes {
            return Ok(Meant::Id(id));
        }
        Ok(Meant::Id(match self.writable(id).await {
            Err(refusal) if refusal == only_reads() => self.half(id, true).await?,
            writable => writable.map(|_| id)?,
        }))
    }
}

fn with_writes_left(mut held: Vec<CapView>) -> Vec<CapView> {
    if held.iter().any(|it| it.state != CapState::Exhausted) {
        held.retain(|it| it.state != CapState::Exhausted || it.follows || it.other_half.is_some());
    }
    held
}

fn of_kind(name: &Name, mut held: Vec<CapView>, writes: bool) -> Result<Vec<CapView>, Refusal> {
    held.retain(|it| Rights::of(it.terms.root).is_some() == writes);
    if held.is_empty() {
        let (does, option) = if writes { ("read", "--edit") } else { ("write", "--reads") };
        return Err(Refusal::Denied(format!(
            "this device's capabilities of `{name}` only {does}; ask an owner for one with {option}"
        )));
    }
    held.sort_by_key(|it| std::cmp::Reverse(it.reads_left));
    Ok(held)
}
