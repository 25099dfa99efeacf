//! How a user names one version of a share.

use std::cmp::Reverse;
use std::str::FromStr;

use countdown_client::Client;
use countdown_model::query::VersionView;
use countdown_model::{Hash, Name, Refusal};

/// Shorter text is a number, although it could be the start of a hash.
const SHORTEST_HASH: usize = 8;
/// Most versions that a refusal offers.
const LISTED: usize = 10;

#[derive(Clone)]
pub enum VersionName {
    Number(u64),
    /// The start of its root hash.
    Hash(String),
}

impl FromStr for VersionName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.len() >= SHORTEST_HASH && text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Ok(Self::Hash(text.to_ascii_lowercase()));
        }
        text.parse().ok().filter(|number| *number > 0).map(Self::Number).ok_or_else(|| {
            format!("give a number from 1, or at least {SHORTEST_HASH} digits of the hash")
        })
    }
}

impl VersionName {
    /// Its root hash, if a peer holds it.
    pub async fn resolve(&self, client: &Client, share: &Name) -> Result<Hash, Refusal> {
        let mut versions = client.versions(share.clone()).await?;
        // That is one page, and lacks a number whose files a mirror has under another, as after a revert.
        if self.find(&versions).is_err() {
            let kept = client.kept_versions(share.clone()).await?;
            versions.extend(kept.iter().filter(|it| it.mirrors > 0).filter_map(|it| it.view));
            versions.sort_by_key(|it| Reverse(it.number));
            versions.dedup_by_key(|it| it.number);
        }
        self.find(&versions)
    }

    /// `versions` begins with the newest.
    fn find(&self, versions: &[VersionView]) -> Result<Hash, Refusal> {
        let is_named = |view: &&VersionView| match self {
            Self::Number(number) => view.number == *number,
            Self::Hash(start) => view.version.root.to_string().starts_with(start),
        };
        let mut roots = versions.iter().filter(is_named).map(|view| view.version.root);
        match roots.next() {
            Some(root) if roots.all(|other| other == root) => Ok(root),
            Some(_) => Err(Refusal::BadInput("several versions start so; type more".into())),
            None => {
                let each = |it: &VersionView| format!("{} ({:.16})", it.number, it.version.root);
                let known = versions.iter().take(LISTED).map(each).collect::<Vec<_>>().join(", ");
                let more =
                    if versions.len() > LISTED { ", or see `countdown versions`" } else { "" };
                Err(Refusal::NoSuchName(format!(
                    "that version is not the newest, and no peer holds it; choose from {known}{more}"
                )))
            }
        }
    }
}
