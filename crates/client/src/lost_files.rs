//! Asks the peers before a grant, where the ledger cannot tell whether they have a version's files.
//!
//! The ledger sees no files. It does not know what was pruned after a backup, which files a publisher of
//! one part has, or which of the others a mirror had fetched before their source was lost.

use countdown_model::group::Endpoint;
use countdown_model::mirror::{Appointment, CopyState};
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::upkeep::{Check, FileMarks};
use countdown_model::{Hash, Name, Refusal, Scope};
use futures::{StreamExt, stream};

use crate::Client;

/// Each answer may list every file of the version.
const PEERS_AT_ONCE: usize = 16;

impl Client {
    /// Refuses a grant of `scope` in the version `root`, or else in the newest, if the peers on which the
    /// ledger counts for it say that they lack some. Each grant does this.
    pub async fn require_not_lost(
        &self,
        name: &Name,
        root: Option<Hash>,
        scope: Option<Scope>,
    ) -> Result<(), Refusal> {
        let share = &self.share(name.clone()).await?;
        let (newest, scope) = (share.newest.root, scope.unwrap_or_else(Scope::everything));
        let is_lost = if root.is_some_and(|root| root != newest) || share.ended {
            false
        } else if share.unconfirmed.is_some() {
            let is_held = |it: &KeptVersion| it.root == newest && it.mirrors > 0;
            root.is_some()
                && !self.kept_versions(name.clone()).await?.iter().any(is_held)
                && publisher_lacks(self, share, scope, None).await
        } else {
            (share.publisher_has_part || share.has_lost_a_source)
                && is_rest_lost(self, share, scope).await?
        };
        if !is_lost {
            return Ok(());
        }
        Err(Refusal::Unheld(format!(
            "no peer holds all of those paths in version {} of `{name}`; share its latest files again",
            share.number
        )))
    }
}

/// A mirror's appointment stands for its copy only while nothing says that it cannot finish that.
async fn is_rest_lost(client: &Client, share: &ShareView, scope: Scope) -> Result<bool, Refusal> {
    let mut mirrors = client.mirrors(share.name.clone()).await?;
    mirrors.retain(|it| it.scope.meets(&scope));
    let will_finish = |it: &&Appointment| match it.current_report().map(|it| &it.state) {
        Some(state) if state.is_whole() => true,
        Some(CopyState::Failed(_)) => false,
        _ => !share.has_lost_a_source,
    };
    let sound = Vec::from_iter(mirrors.iter().filter(will_finish));
    let Ok(mirrored) = appointed(&sound) else { return Ok(false) };
    Ok(if mirrored.as_ref().is_some_and(|it| it.first_outside(&scope).is_none()) {
        false
    } else if sound.len() == mirrors.len() {
        publisher_lacks(client, share, scope, mirrored).await
    } else {
        let check = Check::Lacking { root: share.newest.root, scope, except: mirrored };
        all_lack_a_file(client, share, &mirrors, check).await
    })
}

async fn publisher(client: &Client, share: &ShareView) -> Option<Endpoint> {
    let device =
        client.devices(true).await.ok()?.into_iter().find(|it| it.name == share.publisher)?;
    Some(Endpoint { device: device.id, address: device.ways? })
}

/// False if it does not answer.
async fn publisher_lacks(
    client: &Client,
    share: &ShareView,
    scope: Scope,
    except: Option<Scope>,
) -> bool {
    let check = Check::Readable { root: share.newest.root, scope, except };
    let publisher = publisher(client, share).await;
    client.check_copy(publisher.as_ref(), &share.name, check).await == Ok(None)
}

/// A peer that is off may have any file, unless the ledger knows that a source was lost.
async fn all_lack_a_file(
    client: &Client,
    share: &ShareView,
    mirrors: &[Appointment],
    check: Check,
) -> bool {
    let publisher = publisher(client, share).await;
    let peers = [&publisher].into_iter().chain(mirrors.iter().map(|it| &it.endpoint));
    let asked = peers.map(|at| client.check_copy(at.as_ref(), &share.name, check.clone()));
    // An iterator's closures, held across a wait, would keep this future from being `Send`.
    let mut answers = stream::iter(Vec::from_iter(asked)).buffer_unordered(PEERS_AT_ONCE);
    let mut nowhere: Option<FileMarks> = None;
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Some(mut lacking)) => {
                lacking.retain(|it| nowhere.as_ref().is_none_or(|so_far| so_far.contains(it)));
                if nowhere.insert(lacking).is_empty() {
                    return false;
                }
            }
            Err(_) if !share.has_lost_a_source => return false,
            // It serves nothing of this version.
            Ok(None) | Err(_) => {}
        }
    }
    true
}

/// The paths that `mirrors` are appointed to. An error if those are too many for one scope.
fn appointed(mirrors: &[&Appointment]) -> Result<Option<Scope>, Refusal> {
    let paths = mirrors.iter().flat_map(|it| it.scope.paths()).cloned().collect();
    let frames = mirrors.iter().flat_map(|it| it.scope.frames()).cloned().collect();
    (!mirrors.is_empty()).then(|| Scope::new(paths, frames)).transpose()
}
