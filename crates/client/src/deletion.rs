//! Asking for a share's versions to be deleted, once a copy of what must stay has been found.
//!
//! The request alone lets no device delete a last copy. That takes a [`Leave`], which the mirrors are
//! given from here, or find for themselves.

use std::ops::ControlFlow;

use countdown_content::{Library, STORES};
use countdown_model::command::{Command, Receipt};
use countdown_model::group::Endpoint;
use countdown_model::mirror::Appointment;
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::upkeep::{Check, FileMarks, Leave, Upkeep};
use countdown_model::{Name, Refusal, Scope};
use futures::future::join_all;

use crate::Client;

/// What an owner asks to have deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    /// All but the newest `keep` versions and those that a tag or a live capability names.
    Prune { keep: u64 },
    /// The whole share. Without `revoke`, it is refused while a grant is live.
    Unshare { revoke: bool },
}

/// A deletion that may go ahead. Use it at once.
#[derive(Clone, Debug)]
pub struct Cleared {
    share: Name,
    deletion: Deletion,
    /// The number of the version that a prune counts back from. Later ones stay.
    as_of: u64,
    leave: Leave,
    /// The mirrors that get no leave, as the copy that was found is theirs.
    keepers: Vec<Name>,
}

impl Deletion {
    /// Whether it leaves `version` of a share whose newest version has the number `newest`.
    pub fn keeps(self, version: &KeptVersion, newest: u64) -> bool {
        let Self::Prune { keep } = self else { return false };
        version.grants > 0
            || version.is_tagged
            || version.view.is_some_and(|it| it.number.saturating_add(keep) > newest)
    }
}

impl Cleared {
    /// With no check: the deletion may take the last copy.
    pub fn to_take_last_copy(share: Name, deletion: Deletion) -> Self {
        let leave = match deletion {
            Deletion::Prune { .. } => Leave::LastCopy,
            Deletion::Unshare { .. } => Leave::Everything,
        };
        Self { share, deletion, as_of: u64::MAX, leave, keepers: Vec::new() }
    }

    /// The same for a prune that counts back from the version numbered `as_of`, and leaves all later ones.
    pub fn as_of(self, as_of: u64) -> Self {
        Self { as_of, ..self }
    }

    /// What devices may delete on the strength of it.
    pub fn leave(&self) -> Leave {
        self.leave
    }
}

impl Client {
    /// Keeps only the newest `keep` versions of a share and those that a live capability names. Its
    /// mirrors then delete the rest. Refused if that would take the last copy.
    pub async fn prune(&self, share: Name, keep: u64) -> Result<(), Refusal> {
        self.delete(&self.clear(share, Deletion::Prune { keep }).await?).await.map(drop)
    }

    /// Ends a share, whose mirrors then delete their copies. Refused if they have the last copy, and
    /// without `revoke` while a grant is live.
    pub async fn unshare(&self, share: Name, revoke: bool) -> Result<Receipt, Refusal> {
        self.delete(&self.clear(share, Deletion::Unshare { revoke }).await?).await
    }

    /// Looks for the copies that `deletion` would leave, and refuses if it would take the last.
    /// Changes nothing. For an unshare, the copy is read whole.
    pub async fn clear(&self, share: Name, deletion: Deletion) -> Result<Cleared, Refusal> {
        self.clear_as_of(share, deletion, u64::MAX).await
    }

    /// Like [`Self::clear`], for a prune that counts back from the version numbered `as_of` and leaves
    /// all later ones. On a busy share the mirrors never have the very newest.
    pub async fn clear_as_of(
        &self,
        share: Name,
        deletion: Deletion,
        as_of: u64,
    ) -> Result<Cleared, Refusal> {
        let (view, mut mirrors, myself) = tokio::try_join!(
            self.share(share.clone()),
            self.mirrors_and_publisher(share.clone()),
            self.myself()
        )?;
        let as_of = as_of.min(view.number);
        let publisher = mirrors.first().and_then(|it| it.publisher.clone());
        mirrors.retain(|it| !it.is_publisher);
        let copies = Copies { client: self, share: view, publisher, mirrors, myself: myself.name };
        let (leave, keepers) = match deletion {
            // The ledger refuses these.
            _ if !copies.share.owners.contains(&copies.myself) => (Leave::None, Vec::new()),
            Deletion::Prune { .. } if copies.share.ended || copies.share.unconfirmed.is_some() => {
                (Leave::None, Vec::new())
            }
            Deletion::Prune { .. } => copies.after_prune(deletion, as_of).await?,
            Deletion::Unshare { .. } => (copies.after_unshare().await?, Vec::new()),
        };
        // The check may have taken hours. The mirrors would keep such a version, but of an ended share.
        if let Leave::Outside(root) = leave
            && self.share(share.clone()).await?.newest.root != root
        {
            return Err(Refusal::BadInput(format!(
                "`{share}` got a new version while its copy was checked; nothing was deleted"
            )));
        }
        Ok(Cleared { share, deletion, as_of, leave, keepers })
    }

    /// Makes the request, and sets the mirrors that are serving to work. The receipt is an unshare's.
    pub async fn delete(&self, cleared: &Cleared) -> Result<Receipt, Refusal> {
        let Cleared { share, deletion, as_of, leave, keepers } = cleared;
        let receipt = match *deletion {
            Deletion::Prune { keep } => {
                self.plain(Command::PruneAsOf { share: share.clone(), keep, newest: *as_of })
                    .await?;
                Receipt::default()
            }
            Deletion::Unshare { revoke } => {
                self.revoking(Command::Unshare { share: share.clone(), revoke }).await?
            }
        };
        // A mirror that misses this finds the request in the ledger, and makes its own check.
        let start = async |mirror: Appointment| {
            let endpoint = mirror.endpoint.as_ref()?;
            if *leave != Leave::None && !keepers.contains(&mirror.peer) {
                let permit = Upkeep::Permit { asked: mirror.asked, leave: *leave };
                self.ask_peer(endpoint, share, permit).await.ok()?;
            }
            self.nudge(endpoint).await.ok()
        };
        join_all(self.mirrors(share.clone()).await.unwrap_or_default().into_iter().map(start))
            .await;
        Ok(receipt)
    }
}

/// What a device says to a [`Check`].
type Answer = Result<Option<FileMarks>, Refusal>;

/// The devices that may have a copy of a share.
struct Copies<'a> {
    client: &'a Client,
    share: ShareView,
    /// Where the publisher is serving.
    publisher: Option<Endpoint>,
    mirrors: Vec<Appointment>,
    myself: Name,
}

/// A device that keeps versions in a store: a mirror, or a publisher that was one.
struct Store<'a> {
    peer: &'a Name,
    endpoint: Option<&'a Endpoint>,
    scope: &'a Scope,
    /// The number of its latest whole version, by its last report.
    latest: u64,
}

impl Copies<'_> {
    /// A store's latest whole version may go if the publisher has the newest, or if a store keeps
    /// the same paths in a version that is no older. Also names the mirror that has all of the newest.
    async fn after_prune(
        &self,
        prune: Deletion,
        as_of: u64,
    ) -> Result<(Leave, Vec<Name>), Refusal> {
        let (newest, everything) = (self.share.newest.root, Scope::everything());
        let stores = self.stores();
        if stores.is_empty() && !self.has_store_as_publisher() {
            return Ok((Leave::None, Vec::new()));
        }
        let kept = self.client.kept_versions(self.share.name.clone()).await?;
        let (staying, going): (Vec<_>, Vec<_>) =
            kept.iter().partition(|version| prune.keeps(version, as_of));
        let stays = |number| staying.iter().any(|it| it.view.is_some_and(|it| it.number == number));
        let latest = stores.iter().map(|it| it.latest).max().unwrap_or(0);
        let has_all = |it: &Store| it.latest == latest && *it.scope == everything;
        if latest > 0 && !(stays(latest) && stores.iter().any(has_all)) {
            // Sizes and times do not show rot. This check withdraws a rotten file, which then fails the next.
            let read = Check::Outside { root: newest };
            self.at(&self.share.publisher, self.publisher.as_ref(), read).await.ok();
        }
        let at_publisher =
            self.at_publisher(Check::Held { root: newest, scope: everything.clone() });
        let Err(lack) = at_publisher.await else {
            return Ok((Leave::Elsewhere(newest), Vec::new()));
        };

        // `None` if that version goes. An error if the device does not say.
        let keeps_latest = async |store: &Store<'_>| {
            let is_latest = |it: &&&KeptVersion| {
                it.mirrors > 0 && it.view.is_some_and(|view| view.number == store.latest)
            };
            let (root, scope) = (staying.iter().find(is_latest)?.root, store.scope.clone());
            let answer = self.at(store.peer, store.endpoint, Check::Held { root, scope }).await;
            Some(answer.map(|it| it.is_some()))
        };
        let answers = join_all(stores.iter().map(keeps_latest)).await;
        let answers = || stores.iter().zip(&answers);
        let keeper_of = |number: u64, scope: &Scope| {
            let mut keepers = answers().filter(|(_, answer)| **answer == Some(Ok(true)));
            let keeper = keepers
                .find(|(it, _)| it.latest >= number && it.scope.first_outside(scope).is_none());
            keeper.map(|(it, _)| it.peer.clone())
        };
        // One that is away and keeps its latest version by its last report checks that for itself.
        let mut losing = answers().filter(|(_, answer)| matches!(answer, None | Some(Ok(false))));
        if let Some((last, _)) = losing.find(|(it, _)| keeper_of(it.latest, it.scope).is_none()) {
            // A damaged one may be the best that is left. Its grant may only be a repair's, and about to end.
            let held = self.client.versions(self.share.name.clone()).await?;
            let is_damaged = |it: &KeptVersion| {
                let ungranted = KeptVersion { grants: 0, ..it.clone() };
                it.mirrors == 0
                    && it.view.is_some_and(|view| held.contains(&view))
                    && !prune.keeps(&ungranted, as_of)
            };
            if going.iter().any(|version| version.mirrors > 0) || kept.iter().any(is_damaged) {
                return Err(self.last_copy(last.peer, &lack));
            }
        }
        let keeper = keeper_of(self.share.number, &everything);
        let leave = if keeper.is_some() { Leave::Elsewhere(newest) } else { Leave::None };
        Ok((leave, Vec::from_iter(keeper)))
    }

    /// The publisher's folder counts, or one that a mirror has adopted.
    async fn after_unshare(&self) -> Result<Leave, Refusal> {
        if self.mirrors.is_empty() && !self.publisher_may_have_store().await {
            return Ok(Leave::None);
        }
        let root = self.share.newest.root;
        let Err(lack) = self.at_publisher(Check::Outside { root }).await else {
            return Ok(Leave::Outside(root));
        };
        for mirror in &self.mirrors {
            if let Ok(Some(_)) = self.at_mirror(mirror, Check::Outside { root }).await {
                return Ok(Leave::Outside(root));
            }
        }
        let peer = self.mirrors.first().map_or(&self.share.publisher, |it| &it.peer);
        Err(self.last_copy(peer, &lack))
    }

    fn stores(&self) -> Vec<Store<'_>> {
        let mirrors = self.mirrors.iter().map(|it| Store {
            peer: &it.peer,
            endpoint: it.endpoint.as_ref(),
            scope: &it.scope,
            latest: (it.target.version_number + 1).saturating_sub(it.versions_behind),
        });
        let publisher = self.share.publisher_holds.as_ref().map(|(latest, scope)| Store {
            peer: &self.share.publisher,
            endpoint: self.publisher.as_ref(),
            scope,
            latest: *latest,
        });
        mirrors.chain(publisher).collect()
    }

    /// The ledger knows only of whole versions, so the publisher is asked too.
    async fn publisher_may_have_store(&self) -> bool {
        self.share.publisher_holds.is_some()
            || self.has_store_as_publisher()
            || self.at_publisher(Check::Store).await.is_ok()
    }

    /// This command then frees that store, and needs a leave for it.
    fn has_store_as_publisher(&self) -> bool {
        let store =
            self.client.home().map(|it| it.path().join(STORES).join(self.share.name.as_str()));
        self.share.publisher == self.myself && store.is_some_and(|it| it.exists())
    }

    /// The error says why the publisher's copy cannot be counted on.
    async fn at_publisher(&self, check: Check) -> Result<FileMarks, String> {
        let name = &self.share.publisher;
        let ask = |check| self.at(name, self.publisher.as_ref(), check);
        let (root, scope) = (self.share.newest.root, Scope::everything());
        let is_outside = matches!(check, Check::Outside { .. });
        // The second question only words the refusal.
        let answer = match ask(check).await {
            Ok(Some(marks)) => return Ok(marks),
            Ok(None) if is_outside => ask(Check::Readable { root, scope, except: None }).await,
            other => other,
        };
        let lack = match answer {
            Ok(None) if is_outside => "no longer has the newest version's files",
            Ok(None) => {
                "no longer has the newest version's files as they were shared, or has them on a \
                 mount that may keep no files of its own"
            }
            Ok(Some(_)) => {
                "has the newest version's files, but in a mirror's store or on a mount that \
                 may keep no files of its own"
            }
            Err(Refusal::NoPeer) => "is not serving",
            Err(_) => "has not confirmed that it has the newest version",
        };
        if *name == self.myself && answer.is_ok() {
            return Err(format!("this device's folder {lack}"));
        }
        Err(format!("its publisher, `{name}`, {lack}"))
    }

    async fn at_mirror(&self, mirror: &Appointment, check: Check) -> Answer {
        self.at(&mirror.peer, mirror.endpoint.as_ref(), check).await
    }

    /// This device need not be serving.
    async fn at(&self, peer: &Name, at: Option<&Endpoint>, check: Check) -> Answer {
        let Some(home) = self.client.home().filter(|_| *peer == self.myself) else {
            return self.client.check_copy(at, &self.share.name, check).await;
        };
        let (library, name, id) = (home.library_dir(), self.share.name.clone(), self.share.id);
        let look = move || {
            Ok(Library::open(library)?.confirms((&name, id), &check, || ControlFlow::Continue(())))
        };
        tokio::task::spawn_blocking(look).await.unwrap_or(Ok(None))
    }

    fn last_copy(&self, peer: &Name, lack: &str) -> Refusal {
        Refusal::BadInput(format!(
            "`{peer}` may have the last copy of `{}`, as {lack}; nothing was deleted. Share it again \
             first, or add --last-copy",
            self.share.name
        ))
    }
}
