//! The changes that one writer commits together.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use countdown_model::delivery::{Action, Replace};
use countdown_model::writing::{self, DeliveryName};
use countdown_model::{Refusal, SharePath};
use futures::future::try_join_all;
use tokio::sync::oneshot;

use crate::change::{Change, Judged, forbidden};
use crate::fitness::takes_name;
use crate::rules::Verdict;
use crate::sender::{Sender, Stop};
use crate::spot::{Spot, names_in};

pub struct Delivery {
    pub sender: Arc<Sender>,
    /// In the order in which the folder needs them: first the deletions, each before that of its folder.
    pub changes: Vec<Change>,
    pub message: String,
    pub name: Option<DeliveryName>,
}

/// What a delivery needs before its turn.
struct Look {
    /// For each change, whether it is in doubt.
    doubts: Vec<bool>,
    /// The new ones.
    folders: BTreeSet<String>,
}

/// What a commit did with a delivery's files.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub unchanged: u64,
    pub replaced: u64,
    pub deleted: u64,
}

/// A delivery that is paid for, and waits for the folder's turn.
pub struct Ready {
    pub delivery: Delivery,
    pub reply: oneshot::Sender<Result<Tally, Stop>>,
}

impl Ready {
    pub fn answer(self, answer: Result<Tally, Stop>) {
        self.reply.send(answer).ok();
    }
}

impl Delivery {
    /// A folder that something goes into needs no change of its own.
    pub fn new(
        sender: Arc<Sender>,
        mut changes: BTreeMap<SharePath, Change>,
        message: String,
        name: Option<DeliveryName>,
    ) -> Result<Self, Refusal> {
        let (mut implied, mut moved) = (BTreeSet::new(), BTreeSet::new());
        for (path, change) in &changes {
            // Otherwise two names in the share would be one file, and an edit of either would change both.
            if let Some(from) = &change.moved_from
                && !(moved.insert(from)
                    && changes.get(from).is_some_and(|it| it.action == Action::Delete))
            {
                return Err(Refusal::BadInput(format!(
                    "`{from}` is moved, so it can have no other change"
                )));
            }
            let above = path.lineage().filter(|it| *it != path.as_str());
            for (above, its) in above.filter_map(|it| changes.get_key_value(it)) {
                let changes_kind = match change.action {
                    Action::Delete => its.replace == Replace::WasFolder,
                    _ => {
                        its.action == Action::Delete
                            && change.replace == Replace::BelowDeleted
                            && its.replace.names_a_hash()
                    }
                };
                if changes_kind {
                    continue;
                } else if its.action != Action::MakeFolder || change.action == Action::Delete {
                    let why =
                        format!("one delivery cannot change both `{above}` and `{path}`; make two");
                    return Err(Refusal::BadInput(why));
                }
                implied.insert(above.clone());
            }
        }
        changes.retain(|path, _| !implied.contains(path));
        let (deletions, others): (Vec<_>, Vec<_>) =
            changes.into_values().partition(|it| it.action == Action::Delete);
        Ok(Self {
            sender,
            changes: deletions.into_iter().rev().chain(others).collect(),
            message,
            name,
        })
    }

    /// Does all that may take long before the turn: it hashes what is in the way, asks whether that has left
    /// the share and who wrote it, and tries and pays for the new folders.
    pub async fn prepare(mut self) -> Result<Self, Refusal> {
        loop {
            let (this, looked) =
                self.sender.store.disk().wait_for(move || self.look().map(|it| (self, it))).await?;
            self = this;
            let Look { doubts, folders } = looked?;
            if !doubts.contains(&true) {
                for folder in folders {
                    self.sender.pay_for_folder(&folder).await?;
                }
                return Ok(self);
            }
            let in_doubt = self.changes.iter_mut().zip(doubts).filter(|it| it.1);
            try_join_all(in_doubt.map(|it| it.0.clear_up())).await?;
        }
    }

    fn look(&mut self) -> io::Result<Result<Look, Refusal>> {
        let (mut doubts, mut folders) = (Vec::new(), BTreeSet::new());
        for change in &mut self.changes {
            let judged = change.judge()?;
            doubts.push(change.is_in_doubt(&judged));
            for folder in
                new_folders(change, &judged).filter(|it| folders.insert(String::from(*it)))
            {
                if !takes_name(&judged.spot.folder, folder.rsplit('/').next().unwrap_or(folder))? {
                    return Ok(Err(forbidden(&change.path)));
                }
            }
        }
        Ok(Ok(Look { doubts, folders }))
    }

    pub fn paths(&self) -> impl Iterator<Item = &SharePath> {
        self.changes.iter().map(|it| it.path.path())
    }

    pub fn deletions(&self) -> u64 {
        self.changes.iter().filter(|it| it.action == Action::Delete).count() as u64
    }

    /// The deepest path that is, or lies above, all of its paths.
    pub fn within(&self) -> SharePath {
        let mut common = self.paths().next().cloned().unwrap_or_default();
        for path in self.paths() {
            while !path.is_within(&common) {
                common = common.parent().unwrap_or_default();
            }
        }
        common
    }

    /// See [`writing::Delivery::marks`]. It lies `within` one of the `places` of its version's deliveries.
    pub fn marks(&self, within: &SharePath, places: &[SharePath]) -> Vec<u32> {
        let mut near = places.iter().filter(|it| it.is_within(within) || within.is_within(it));
        let needs_them = near.nth(1).is_some() && self.changes.len() <= writing::MARKS;
        self.paths().take_while(|_| needs_them).map(writing::mark).collect()
    }
}

/// The folders that `change` would make.
pub fn new_folders<'a>(
    change: &'a Change,
    judged: &Judged,
) -> impl Iterator<Item = &'a str> + use<'a> {
    let (path, is_new) = (change.path.path(), judged.verdict == Verdict::Create);
    let own = (change.action == Action::MakeFolder).then_some(path.as_str());
    judged.spot.missing_above(path).chain(own).filter(move |_| is_new)
}

/// The files beside the `changes` that differ from a written one only in their frame's number, and that the
/// writer could replace. It lists each of their folders once.
pub fn frames_left(
    sender: &Arc<Sender>,
    changes: &[(SharePath, Action)],
) -> io::Result<Vec<SharePath>> {
    let mut sequences = BTreeMap::<_, (_, BTreeSet<_>)>::new();
    for (path, _) in changes.iter().filter(|it| it.1.content().is_some()) {
        if let Some((prefix, _, suffix)) = path.sequence() {
            let folder = sequences.entry(path.parent().unwrap_or_default());
            folder.or_insert((path, BTreeSet::new())).1.insert((prefix, suffix));
        }
    }
    let (named, mut left) = (BTreeSet::from_iter(changes.iter().map(|it| &it.0)), Vec::new());
    for (folder, (frame, sequences)) in sequences {
        let spot = Spot::find(&sender.store.layout, &frame.into())?;
        let names = if spot.is_last { names_in(&spot.folder)? } else { Vec::new() };
        for name in names.iter().filter_map(|it| it.parse::<SharePath>().ok()) {
            if name
                .sequence()
                .is_some_and(|(prefix, _, suffix)| sequences.contains(&(prefix, suffix)))
                && let Ok(path) = folder.join(name.name())
                && !named.contains(&path)
                && sender.writer.terms.scope.covers(&path)
                && Change::new(sender.clone(), (&path).into(), Action::Delete, Replace::Any)
                    .seems_replaceable()?
            {
                left.push(path);
            }
        }
    }
    left.sort_unstable();
    Ok(left)
}
