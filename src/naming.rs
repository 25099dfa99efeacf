//! Finds the capability that a command reads or delivers under, by an id or a share's name.

use std::fs::File;
use std::sync::Arc;

use countdown_client::{Capability, Client, Meant};
use countdown_model::command::Issue;
use countdown_model::following::NEWEST;
use countdown_model::limits::COUNT;
use countdown_model::query::{CapState, CapView};
use countdown_model::writing::Rights;
use countdown_model::{CapId, Name, Refusal, Scope, SharePath};
use tokio::sync::Mutex;

use crate::output::{Output, brief, counted};

/// The grants that an owner's command has made to itself. Clones share them.
#[derive(Clone, Default)]
pub struct OwnGrants(Arc<Mutex<Vec<OwnGrant>>>);

struct OwnGrant {
    client: Client,
    id: CapId,
    /// Once these are closed, by a kill too, the next command in the home revokes the grant.
    locks: Vec<File>,
}

/// One command's way to its capabilities.
pub struct Naming<'a> {
    pub client: &'a Client,
    pub own_grants: &'a OwnGrants,
    pub out: Output,
}

impl Naming<'_> {
    /// A share's following capabilities are read together.
    pub async fn reader(&self, text: &str) -> Result<Capability, Refusal> {
        self.reader_of(text, None).await
    }

    /// For a command that reads only `paths`. A capability that has none of them neither pays nor stops it.
    pub async fn reader_of(
        &self,
        text: &str,
        paths: Option<&Scope>,
    ) -> Result<Capability, Refusal> {
        let is_needed = |it: &CapView| paths.is_none_or(|paths| it.terms.scope.meets(paths));
        self.reader_among(text, is_needed).await
    }

    /// For a command that starts at `path`, and follows links. A pinned capability that is used up
    /// stops it only if it has some of that path.
    pub async fn reader_at(&self, text: &str, path: &SharePath) -> Result<Capability, Refusal> {
        let is_needed = |it: &CapView| {
            it.follows || it.state != CapState::Exhausted || it.terms.scope.reveals(path)
        };
        self.reader_among(text, is_needed).await
    }

    async fn reader_among(
        &self,
        text: &str,
        is_needed: impl Fn(&CapView) -> bool + Copy,
    ) -> Result<Capability, Refusal> {
        let mut held = match self.client.meant_by(text, false).await? {
            Meant::Id(id) => return Ok(self.client.capability(id)),
            Meant::Owned(share) => {
                return Ok(self.client.capability(self.own(share, false).await?));
            }
            Meant::Held(held) => held,
        };
        if held.iter().any(is_needed) {
            held.retain(is_needed);
        }
        if held.len() > 1 && !held.iter().all(|it| it.follows) {
            return Err(in_doubt(&held, "and not all of them follow it"));
        }
        held.iter().for_each(|it| self.warn_if_low(it));
        self.client.together(&Vec::from_iter(held.iter().map(|it| it.id))).await
    }

    /// Of a share's write capabilities, it takes the one whose paths `fit`.
    pub async fn writer(&self, text: &str, fit: impl Fn(&Scope) -> bool) -> Result<CapId, Refusal> {
        let meant = self.client.meant_by(text, true).await?;
        self.choose_writer(meant, fit).await
    }

    pub async fn choose_writer(
        &self,
        meant: Meant,
        fit: impl Fn(&Scope) -> bool,
    ) -> Result<CapId, Refusal> {
        let held = match meant {
            Meant::Id(id) => return Ok(id),
            Meant::Owned(share) => return self.own(share, true).await,
            Meant::Held(held) => held,
        };
        let fitting = Vec::from_iter(held.iter().filter(|it| fit(&it.terms.scope)).cloned());
        // Edit capabilities differ only in who pays.
        let all_edit = fitting.iter().all(|it| it.other_half.is_some());
        let chosen = match (&fitting[..], &held[..]) {
            ([only], _) | ([], [only]) => only,
            ([first, ..], _) if all_edit && fitting.iter().all(|it| covers(first, it)) => first,
            ([], _) => return Err(in_doubt(&held, "and no one of them has all those paths")),
            _ => return Err(in_doubt(&fitting, "that could write there")),
        };
        self.warn_if_low(chosen);
        Ok(chosen.id)
    }

    fn warn_if_low(&self, cap: &CapView) {
        if !cap.is_low {
            return;
        }
        let (kind, id) = match Rights::of(cap.terms.root) {
            Some(_) => ("write", cap.other_half.unwrap_or(cap.id)),
            None => ("read", cap.id),
        };
        self.out.note(format_args!(
            "your capability for {} has {} left; ask its issuer for `countdown top-up {id} --{kind}s N`",
            brief(&cap.terms.scope),
            counted(cap.reads_left, kind)
        ));
    }

    async fn own(&self, share: Name, writes: bool) -> Result<CapId, Refusal> {
        let (client, mut id) = (self.client.clone(), None);
        let grant = async {
            id = match writes {
                false => Some(client.grant_lookup(share, NEWEST, None).await?),
                true => {
                    let to = vec![client.myself().await?.name];
                    let issue = Issue { to, reads: COUNT, scope: None, leaves: Some(1) };
                    client.grant_writes(share, Rights::Overwrite, issue).await?.pop()
                }
            };
            Ok::<_, Refusal>(())
        };
        let locks = Client::lending(grant).await?;
        let id = id.expect("one holder gets one capability");
        self.own_grants.0.lock().await.push(OwnGrant { client, id, locks });
        Ok(id)
    }
}

impl OwnGrants {
    /// What this fails to revoke is left to the next command.
    pub async fn end(&self) {
        let all = std::mem::take(&mut *self.0.lock().await);
        for OwnGrant { client, id, locks } in all {
            if locks.is_empty() {
                _ = client.revoke(id).await;
            } else {
                drop(locks);
                _ = client.revoke_abandoned().await;
            }
        }
    }
}

fn covers(one: &CapView, other: &CapView) -> bool {
    one.terms.scope.first_outside(&other.terms.scope).is_none()
}

fn in_doubt(caps: &[CapView], why: &str) -> Refusal {
    let line = |cap: &CapView| {
        let version = match Rights::of(cap.terms.root) {
            Some(_) => String::new(),
            None if cap.follows => ", follows".into(),
            None => format!(", version {:.16}", cap.terms.root),
        };
        let state = if cap.state == CapState::Exhausted { ", used up" } else { "" };
        format!("\n  {}  {}{version}{state}", cap.id, brief(&cap.terms.scope))
    };
    Refusal::BadInput(format!(
        "this device has {} of `{}`, {why}; name one by its id:{}",
        counted(caps.len() as u64, "capability"),
        caps[0].share,
        caps.iter().map(line).collect::<String>()
    ))
}
