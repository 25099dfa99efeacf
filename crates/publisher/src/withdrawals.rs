//! What a publication asks and tells about the files that were withdrawn from its share.
//!
//! The group keeps the last traces, and answers for them while every peer is off. The home's
//! [`WithdrawnList`] has all of them.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, Result, bail};
use countdown_client::Client;
use countdown_content::{Library, Places};
use countdown_host::files;
use countdown_mirror::WithdrawnList;
use countdown_model::limits::TRACES_PER_CALL;
use countdown_model::query::{DeviceView, Replacement, ShareView};
use countdown_model::upkeep::Withdrawal;
use countdown_model::words::shown;
use countdown_model::{GroupId, Name, Refusal, SharePath};
use countdown_publishing::{Change, FoldersRules, Merge, Proposal, Sharing};
use countdown_wire::Home;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::block_in_place;

use super::replaced::ReplacedList;
use super::since_backup::{SinceBackup, mark, owners_number};
use super::start::Start;
use super::wording::named;

/// A row with this trace is of no file. It says that an owner changed the excludes, and has that
/// [`owners_number`] in place of a device.
const NEW_EXCLUDES: u64 = 0;
/// A file with the number of rows that the list had when this home last made the share anew.
const MADE_MARK: &str = "made";
const QUESTIONS_AT_ONCE: usize = 32;

/// Use it only during a publication's turn.
pub(super) struct Withdrawals<'a> {
    client: &'a Client,
    share: &'a Name,
    /// `None` if the share is yet to be made.
    view: Option<&'a ShareView>,
    name: &'a Name,
    list: WithdrawnList,
    /// This device, as [`Withdrawal::by`] names it.
    myself: u64,
}

impl<'a> Withdrawals<'a> {
    pub fn of(home: &Home, client: &'a Client, share: &'a Name, start: &'a Start) -> Self {
        Self::new(home, client, share, start.share.as_ref(), &start.myself)
    }

    pub fn new(
        home: &Home,
        client: &'a Client,
        share: &'a Name,
        view: Option<&'a ShareView>,
        DeviceView { name, id, .. }: &'a DeviceView,
    ) -> Self {
        let list = WithdrawnList::of(home, share, view.map_or(name, |it| &it.creator));
        let myself = u64::from_le_bytes(std::array::from_fn(|byte| id.0[byte]));
        Self { client, share, view, name, list, myself }
    }

    /// Once in each group, tells it what this device withdrew before a restore, or under release 0.5.
    pub async fn tell_group(&self, library: &Library) -> Result<()> {
        let name = self.name;
        let Some(share) = self.view.filter(|_| !self.heard_mark(name).exists()) else {
            return Ok(());
        };
        self.on_disk(|| self.list.create())?;
        if share.untraced > 1 {
            let kept = self.client.kept_versions(self.share.clone()).await?;
            let numbered = kept.iter().filter_map(|it| Some((it.view?.number, it.root)));
            let mut numbered = Vec::from_iter(numbered.filter(|it| it.0 >= share.resumed));
            // The group lists only the last versions. After a restore, the others may be later ones.
            let group = self.client.group().roster().group;
            if share.resumed == 0 && self.client.origin(share.id).await?.group == group {
                let mut earlier = block_in_place(|| library.versions(share.id))?;
                earlier.retain(|root| numbered.iter().all(|it| it.1 != *root));
                numbered.extend(earlier.into_iter().map(|root| (1, root)));
            }
            let mut found =
                block_in_place(|| Sharing::new(library).withdrawals(self.share, &numbered));
            found.retain(|it| it.1 <= share.untraced);
            self.keep(&found)?;
        }
        let own = self.on_disk(|| self.list.rows())?.into_iter().filter(|it| it.by == self.myself);
        // A restored group gives the lost versions' numbers to new ones.
        let own = Vec::from_iter(own.map(|it| (it.trace, it.number.min(share.number))));
        self.client.add_traces(self.share, &own).await?;
        self.keep(&own)?;
        self.mark_heard(name)
    }

    /// What the group or the home knows of the files that `merge` would publish.
    pub async fn replacements(&self, merge: &Merge) -> Result<Vec<Replacement>> {
        if self.view.is_none() {
            return Ok(Vec::new());
        }
        let traces = merge.traces();
        let mut found = self.client.replacements(self.share, &traces).await?;
        if merge.changes.iter().any(Change::is_an_addition) {
            self.ask_peers_after_a_restore().await?;
            let mut unknown = HashSet::<_>::from_iter(traces);
            for known in &found {
                unknown.remove(&known.trace);
            }
            let mut listed = HashMap::new();
            let rows = self.on_disk(|| self.list.rows())?.into_iter();
            for Withdrawal { trace, by, number } in rows.filter(|it| unknown.contains(&it.trace)) {
                listed.insert(trace, Replacement { trace, number, is_own: by == self.myself });
            }
            found.extend(listed.into_values());
        }
        Ok(found)
    }

    /// A delivery is its writer's work, also in the folder of the receiver that published it.
    pub async fn disown_deliveries(&self, found: &mut [Replacement]) -> Result<()> {
        let own = HashSet::<_>::from_iter(found.iter().filter(|it| it.is_own).map(|it| it.number));
        let ask = async |number| {
            let authors = self.client.authors(self.share.clone(), number).await;
            authors.map(|it| (number, it.is_empty()))
        };
        let answers = stream::iter(own).map(ask).buffer_unordered(QUESTIONS_AT_ONCE);
        let is_owners: HashMap<_, _> = answers.try_collect().await?;
        found.iter_mut().for_each(|it| it.is_own = it.is_own && is_owners[&it.number]);
        Ok(())
    }

    /// The `changes` whose earlier files have left the share and come back since the folder got them.
    pub async fn replacing_what_came_back(&self, changes: Vec<&Change>) -> Result<Vec<SharePath>> {
        let by_trace = changes.into_iter().filter_map(|it| Some((it.trace_of_replaced()?, it)));
        let by_trace = HashMap::<_, _>::from_iter(by_trace);
        let traces = Vec::from_iter(by_trace.keys().copied());
        let found = self.client.replacements(self.share, &traces).await?;
        let came_back =
            |it: &Replacement| by_trace.get(&it.trace).filter(|change| change.predates(it.number));
        Ok(found.iter().filter_map(came_back).map(|it| it.path.clone()).collect())
    }

    /// The files that this device has replaced and `merge` would bring back, if the group may have dropped their
    /// traces. Their versions are not known.
    pub fn dropped_by_group(&self, merge: &Merge) -> Result<Vec<Replacement>> {
        let Some(share) = self.view.filter(|it| it.untraced > 1) else { return Ok(Vec::new()) };
        let found = self.on_disk(|| self.replaced_list(share).among(&merge.traces()))?;
        Ok(found.into_iter().map(|trace| Replacement { trace, number: 0, is_own: true }).collect())
    }

    /// Call it before a version is published that replaces the files with these `traces`.
    pub fn note_replaced(&self, traces: &[u64]) -> Result<()> {
        self.view.map_or(Ok(()), |share| self.on_disk(|| self.replaced_list(share).add(traces)))
    }

    fn replaced_list(&self, share: &ShareView) -> ReplacedList {
        let group = self.client.group().roster().group;
        ReplacedList(self.list.folder().join(format!("replaced-{group}-{}", share.id)))
    }

    /// Asks about the files that another user has published from the folder, and that are gone there.
    pub async fn hold_other_users_files(&self, proposal: &mut Proposal) -> Result<()> {
        let Some(any) = block_in_place(|| proposal.trace_of_other_users()) else { return Ok(()) };
        if !self.client.replacements(self.share, &[any]).await?.is_empty() {
            let traces = block_in_place(|| proposal.traces_of_unseen_files());
            let found = self.client.replacements(self.share, &traces).await?;
            block_in_place(|| proposal.hold_other_users_files(&found));
        }
        Ok(())
    }

    /// Refuses the new files that may have been withdrawn by a version of which no trace is at hand.
    /// After a restore, a folder that had all of the backup's version is taken for the latest one.
    pub async fn require_no_untraced(
        &self,
        start: &Start,
        folder: &Path,
        proposal: &Proposal,
    ) -> Result<()> {
        let Some(share) = start.live() else { return Ok(()) };
        let marks = || start.basis.excludes.iter().flat_map(|it| &it.ignore_texts);
        let is_awaited =
            |owner: &Name| share.unconfirmed.is_some() || marks().any(|it| *it == mark(owner));
        let mut others = share.owners.iter().filter(|it| *it != self.name && is_awaited(it));
        let unrecorded = proposal.merge.changes.iter().filter(|it| it.is_a_new_file());
        let unrecorded = Vec::from_iter(unrecorded.map(|it| it.path.clone()));
        if let Some(owner) = others.find(|it| !self.heard_mark(it).exists())
            && !unrecorded.is_empty()
            && !(proposal.is_fresh || proposal.is_ahead)
            && !share.ancestors.is_empty()
        {
            bail!(Refusal::BadInput(format!(
                "nothing was published, as `{owner}` may have withdrawn {} since the backup, and does not \
                 answer; let it serve, remove it as an owner, or add --allow-revert if that is new work",
                named(&unrecorded)
            )));
        }
        if proposal.doubtful_if_old.is_empty() {
            return Ok(());
        }
        // A still later version's time would cast doubt on every job that was running then.
        let kept = self.client.kept_versions(self.share.clone()).await?;
        let is_at_break = |number| number == share.untraced || number == share.untraced + 1;
        let at_break = kept.iter().filter(|it| it.view.is_some_and(|it| is_at_break(it.number)));
        let break_time = at_break.filter_map(|it| Some(it.published.as_ref()?.unix_ms)).min();
        let break_time = break_time.map(|it| UNIX_EPOCH + Duration::from_millis(it));
        let places = Places::of(folder);
        let date = |path: &SharePath| places.status(path)?.modified();
        let old = proposal
            .doubtful_if_old
            .iter()
            .filter(|it| date(it).is_ok_and(|it| Some(it) <= break_time));
        Ok(require_no_doubt(&Vec::from_iter(old.cloned()), self.share)?)
    }

    /// The versions after the backup are lost, and only the peers that had them know what they withdrew.
    /// Each owner and mirror is asked until it has answered once.
    async fn ask_peers_after_a_restore(&self) -> Result<()> {
        let Some(share) = self.view else { return Ok(()) };
        let peers = share.appointments.iter().map(|it| &it.0).chain(&share.owners);
        let peers = peers.filter(|it| *it != self.name);
        let unheard = Vec::from_iter(peers.filter(|it| !self.heard_mark(it).exists()).cloned());
        let group = self.client.group().roster().group;
        if unheard.is_empty() || self.client.origin(share.id).await?.group == group {
            return Ok(());
        }
        let heard = self.list.copy_from_all(self.client, self.share, &unheard).await?;
        heard.iter().try_for_each(|peer| self.mark_heard(peer))
    }

    /// Call it before the version `number` is offered, which itself carries the first of the `traces`.
    /// If it is never published, they are of files that the share still has, and nobody need add those.
    pub async fn add(&self, traces: &[u64], number: u64) -> Result<()> {
        let rows = Vec::from_iter(traces.iter().map(|trace| (*trace, number)));
        self.keep(&rows)?;
        let others = rows.get(TRACES_PER_CALL..).unwrap_or_default();
        Ok(self.client.add_traces(self.share, others).await?)
    }

    /// Call it before the version `number` is offered, if that comes with other excludes.
    pub fn note_new_excludes(&self, number: u64) -> Result<()> {
        let row = Withdrawal { trace: NEW_EXCLUDES, by: owners_number(self.name), number };
        self.on_disk(|| self.list.add(&[row]))
    }

    /// Empty, unless the share is yet to be published in its restored group. The home last published it in
    /// `last_group`, and the rows that it had on entering that group are of earlier restores.
    pub async fn since_backup(
        &self,
        last_group: Option<GroupId>,
        folders: &FoldersRules,
    ) -> Result<SinceBackup> {
        let (mut since, group) = (SinceBackup::default(), self.client.group().roster().group);
        let mut groups = last_group.into_iter().chain(folders.seen.map(|it| it.0));
        let (mark, in_backup) = match self.view {
            Some(share) if share.unconfirmed.is_some() => {
                self.ask_peers_after_a_restore().await?;
                (last_group.and_then(|it| self.entry_mark(share, it)), share.number)
            }
            // It was made after the backup, perhaps by another device.
            None if groups.any(|it| it != group) => {
                self.on_disk(|| self.list.add_namesakes())?;
                (Some(self.list.folder().join(MADE_MARK)), 0)
            }
            _ => return Ok(since),
        };
        let mark = mark.and_then(|it| std::fs::read_to_string(it).ok());
        let earlier = mark.and_then(|it| it.parse().ok()).unwrap_or(0);
        let rows = self.on_disk(|| self.list.rows())?.into_iter().skip(earlier);
        for Withdrawal { trace, by, number } in rows.filter(|it| it.number > in_backup) {
            let last = match trace {
                NEW_EXCLUDES => since.excluders.entry(by).or_default(),
                _ => since.withdrawn.entry(trace).or_default(),
            };
            *last = number.max(*last);
        }
        Ok(since)
    }

    /// The home's mark in `last_group`. If the backup does not descend from that group, rows from before it can
    /// be later than the backup, and the mark in the share's last ancestor counts instead.
    fn entry_mark(&self, share: &ShareView, last_group: GroupId) -> Option<PathBuf> {
        if share.ancestors.is_empty() || share.ancestors.iter().any(|it| it.0 == last_group) {
            return Some(self.mark_in(last_group, self.name));
        }
        share.ancestors.iter().rev().map(|it| self.mark_in(it.0, self.name)).find(|it| it.exists())
    }

    /// Call it once a new share is published. Its versions count from 1, unlike those of the rows so far.
    pub fn note_made(&self) -> Result<()> {
        self.on_disk(|| match self.list.rows()?.len() {
            0 => Ok(()),
            rows => std::fs::write(self.list.folder().join(MADE_MARK), rows.to_string()),
        })
    }

    fn keep(&self, own: &[(u64, u64)]) -> Result<()> {
        let rows = own.iter().map(|&(trace, number)| Withdrawal { trace, by: self.myself, number });
        self.on_disk(|| self.list.add(&Vec::from_iter(rows)))
    }

    /// A file that exists once `device`'s list has been taken into account in this group. It holds
    /// the number of rows that the home's list had then.
    fn heard_mark(&self, device: &Name) -> PathBuf {
        self.mark_in(self.client.group().roster().group, device)
    }

    fn mark_in(&self, group: GroupId, device: &Name) -> PathBuf {
        self.list.folder().join(format!("{group}-{device}"))
    }

    fn mark_heard(&self, device: &Name) -> Result<()> {
        self.on_disk(|| {
            files::private_folder(self.list.folder())?;
            std::fs::write(self.heard_mark(device), self.list.rows()?.len().to_string())
        })
    }

    fn on_disk<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T> {
        block_in_place(work).with_context(|| format!("cannot use `{}`", shown(self.list.folder())))
    }
}

pub(super) fn require_no_doubt(doubtful: &[SharePath], share: &Name) -> Result<(), Refusal> {
    if doubtful.is_empty() {
        return Ok(());
    }
    Err(Refusal::BadInput(format!(
        "nothing was published, as no record shows whether {} is new work or was withdrawn from \
         `{share}`; give a --path for each file that is meant",
        named(doubtful)
    )))
}
