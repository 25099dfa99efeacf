//! How a user names one version of a share.

use std::str::FromStr;

use countdown_client::Client;
use countdown_model::history::{Chosen, VersionName};
use countdown_model::query::VersionView;
use countdown_model::{Hash, Name, Refusal};

use super::typed_time::TypedTime;
use crate::output::{Output, time};

/// Most versions that a refusal offers.
const LISTED: usize = 10;

/// A version, as it was typed.
#[derive(Clone)]
pub struct TypedVersion(pub VersionName, Option<TypedTime>);

impl FromStr for TypedVersion {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = if VersionName::is_a_hash(text) {
            Some(VersionName::Hash(text.to_ascii_lowercase()))
        } else if text.bytes().all(|it| it.is_ascii_digit()) {
            text.parse().ok().filter(|number| *number > 0).map(VersionName::Number)
        } else if text.starts_with(|it: char| it.is_ascii_digit()) {
            let time = TypedTime::read(text)?;
            return Ok(Self(VersionName::At(time.last), Some(time)));
        } else {
            text.parse().ok().map(VersionName::Tag)
        };
        name.map(|it| Self(it, None)).ok_or_else(|| {
            "give a number from 1, a tag, at least 8 digits of the hash, a date such as \
             2027-01-08T09:00, or an age such as 2h"
                .into()
        })
    }
}

impl TypedVersion {
    pub const NEWEST: Self = Self(VersionName::Newest, None);

    /// For an owner. It says which version a date stands for.
    pub async fn choose(
        &self,
        client: &Client,
        share: &Name,
        out: Output,
    ) -> Result<Chosen, Refusal> {
        let chosen = client.choose(share.clone(), self.0.clone()).await?;
        if let Some(time) = self.1 {
            time.require_past(client, share).await?;
            time.require_placed(client, share, chosen).await?;
        }
        self.tell(chosen, out);
        Ok(chosen)
    }

    pub fn tell(&self, chosen: Chosen, out: Output) {
        if let VersionName::At(unix_ms) = self.0 {
            out.note(format_args!("at {}, the newest was {}", time(unix_ms), dated(chosen)));
        }
    }

    /// Its root hash, if a peer holds it.
    pub async fn resolve(
        &self,
        client: &Client,
        share: &Name,
        out: Output,
    ) -> Result<Hash, Refusal> {
        let held = client.versions(share.clone()).await?;
        let root = match self.choose(client, share, out).await {
            Ok(chosen) => Some(chosen.root),
            Err(Refusal::NoSuchName(_))
                if matches!(self.0, VersionName::Number(_) | VersionName::Hash(_)) =>
            {
                None
            }
            Err(refusal) => return Err(refusal),
        };
        let is_named = |it: &VersionView| match (root, &self.0) {
            (Some(root), _) => it.version.root == root,
            // A mirror may still hold a version whose record has expired.
            (None, VersionName::Hash(start)) => it.version.root.to_string().starts_with(start),
            (None, name) => *name == VersionName::Number(it.number),
        };
        let mut found = held.iter().copied().find(is_named);
        // That is only one page.
        if found.is_none() {
            let kept = client.kept_versions(share.clone()).await?;
            found = kept.iter().filter(|it| it.mirrors > 0).filter_map(|it| it.view).find(is_named);
        }
        found.map(|it| it.version.root).ok_or_else(|| {
            let each = |it: &VersionView| format!("{} ({:.16})", it.number, it.version.root);
            let known = held.iter().take(LISTED).map(each).collect::<Vec<_>>().join(", ");
            let more = if held.len() > LISTED { ", or see `countdown versions`" } else { "" };
            Refusal::NoSuchName(format!(
                "that version is not the newest, and no peer holds it; choose from {known}{more}"
            ))
        })
    }
}

/// `version 12, of 2027-01-08T09:00:00Z`.
pub fn dated(Chosen { number, unix_ms, .. }: Chosen) -> String {
    format!("version {number}{}", unix_ms.map_or(String::new(), |it| format!(", of {}", time(it))))
}
