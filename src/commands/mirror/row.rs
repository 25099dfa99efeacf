//! What `mirror list` says of one mirror.

use anyhow::Result;
use countdown_client::Client;
use countdown_mirror::describe_other_groups;
use countdown_model::fetching::OnDemandMirror;
use countdown_model::group::Endpoint;
use countdown_model::mirror::{Appointment, CopyState, UNNUMBERED};
use countdown_model::upkeep::Held;
use countdown_model::{Hash, Name, Refusal, Scope, escape};
use indicatif::HumanBytes;
use serde::Serialize;

use crate::output::{Output, brief, counted, number, word};

fn silence(endpoint: &Option<Endpoint>) -> &'static str {
    match endpoint {
        None => "it is not serving",
        Some(_) => "it is out of this device's reach or not serving",
    }
}

/// One line of `mirror list`.
#[derive(Serialize)]
pub struct Row<'a> {
    pub share: &'a Name,
    pub peer: &'a Name,
    #[serde(skip)]
    scope: &'a Scope,
    paths: Vec<String>,
    state: State,
    serving: bool,
    versions_behind: u64,
    /// Of the newest version. Absent until the mirror has compared its disk with that.
    missing_files: Option<u64>,
    missing_bytes: Option<u64>,
    /// Why the copy cannot be relied on, unless it is simply under way.
    pub reason: Option<String>,
    /// The folders in its `HOME/mirrors` with files that a restored group does not know.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    set_aside: Vec<String>,
    /// Those with the stores of other groups, as after a restore or a rehearsal.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_groups: Vec<String>,
    /// What an on-demand mirror says of its cache.
    #[serde(skip_serializing_if = "Option::is_none")]
    cache: Option<Held>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Complete,
    Copying,
    Failing,
    /// The mirror has not reported since the last publication or appointment.
    Behind,
    OnDemand,
}

impl<'a> Row<'a> {
    pub fn of(mirror: &'a Appointment, serving: bool) -> Self {
        let report = mirror.current_report();
        let (state, reason) = match report.map(|report| &report.state) {
            Some(CopyState::Complete) => (State::Complete, None),
            Some(CopyState::Unpruned(reason)) => (State::Complete, Some(reason.as_str())),
            Some(CopyState::Copying { .. }) if serving => (State::Copying, None),
            Some(CopyState::Failed(reason)) => (State::Failing, Some(reason.as_str())),
            _ => (State::Behind, Some("it has yet to check its copy")),
        };
        let missing = report.and_then(|report| report.missing);
        Self {
            share: &mirror.share,
            peer: &mirror.peer,
            scope: &mirror.scope,
            paths: mirror.scope.items().collect(),
            state,
            serving,
            versions_behind: mirror.versions_behind,
            missing_files: missing.map(|missing| missing.files),
            missing_bytes: missing.map(|missing| missing.bytes),
            reason: if serving { reason } else { Some(silence(&mirror.endpoint)) }.map(Into::into),
            set_aside: Vec::new(),
            other_groups: Vec::new(),
            cache: None,
        }
    }

    pub async fn ask_what_is_set_aside(
        &mut self,
        client: &Client,
        mirror: &Appointment,
        out: Output,
    ) {
        let Some(endpoint) = mirror.endpoint.as_ref().filter(|_| self.serving) else { return };
        match countdown_mirror::ask_what_is_set_aside(client, endpoint, self.share).await {
            Ok(kept) => {
                (self.set_aside, self.other_groups) = (kept.set_aside, kept.of_other_groups)
            }
            Err(why) => out.note(format_args!(
                "{} has not said whether it has set files of {} aside: {}",
                self.peer,
                self.share,
                escape(&why.to_string())
            )),
        }
    }

    pub fn on_demand(
        share: &'a Name,
        mirror: &'a OnDemandMirror,
        held: &Result<Held, Refusal>,
    ) -> Self {
        let serving = *held != Err(Refusal::NoPeer);
        let reason = |why: &Refusal| {
            if serving { escape(&why.to_string()).into() } else { silence(&mirror.endpoint).into() }
        };
        Self {
            share,
            peer: &mirror.peer,
            scope: &mirror.scope,
            paths: mirror.scope.items().collect(),
            state: State::OnDemand,
            serving,
            versions_behind: 0,
            missing_files: None,
            missing_bytes: None,
            reason: held.as_ref().err().map(reason),
            set_aside: Vec::new(),
            other_groups: Vec::new(),
            cache: held.clone().ok(),
        }
    }

    pub fn cells(&self) -> Vec<String> {
        let versions = (self.versions_behind > 0).then(|| counted(self.versions_behind, "version"));
        let files = self.missing_files.filter(|files| *files > 0).zip(self.missing_bytes);
        let files = files
            .map(|(files, bytes)| format!("{}, {}", counted(files, "file"), HumanBytes(bytes)));
        let behind = versions.into_iter().chain(files).collect::<Vec<_>>().join(", ");
        let (share, peer) = (self.share.to_string(), self.peer.to_string());
        let cache = self.cache.map(|Held { bytes, hits, misses }| {
            let reads = hits.saturating_add(misses);
            (HumanBytes(bytes).to_string(), format!("{} of {}", number(hits), number(reads)))
        });
        let (holds, hits) = cache.unwrap_or_default();
        let set_aside = self.set_aside.iter().map(|folder| {
            format!("files that the group does not know are in its `mirrors/{}`", escape(folder))
        });
        // Only a whole copy shows that this group has all that it needs of those.
        let names_others = matches!(self.state, State::Complete) && !self.other_groups.is_empty();
        let others = names_others.then(|| describe_other_groups(&self.other_groups));
        let reason =
            Vec::from_iter(self.reason.iter().cloned().chain(set_aside).chain(others)).join("; ");
        vec![share, peer, brief(self.scope), word(self.state), behind, reason, holds, hits]
    }
}

pub fn version_name(number: u64, root: Hash) -> String {
    if number == UNNUMBERED { format!("{root:.16}") } else { number.to_string() }
}
