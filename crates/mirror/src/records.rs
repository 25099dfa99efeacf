//! Records which group and owner each stored share belongs to.
//!
//! A device files a share's bytes under its name and its number. A restored group has forgotten the
//! shares made after its backup, and gives those names and numbers to whoever asks first. That
//! member could publish the old root, appoint this device, and be served another owner's files.
//!
//! A review may move numbers between shares, so it holds the home's lock alone. Any other change shares
//! that lock, and holds one of its own share's. So a store that hangs holds up no other share's record.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_content::Library;
use countdown_host::blocking::behind_lock;
use countdown_host::{durable, files};
use countdown_model::query::ShareView;
use countdown_model::{GroupId, Hash, Name, Origin, Refusal, ShareId};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::aside::set_store_aside;
use crate::disks::names_in;
use crate::holding::LocalShare;
use crate::names::{self, Stored};
use crate::own_names::{self, KNOWN_TO};
use crate::store::Store;
use crate::tree_names::{self, TREE};
use crate::twice::TITLES;
use crate::{blocking, groups, local, twice};

const HOMES_LOCK: &str = "lock";

/// Stands for the versions of a store that its library does not list.
pub(crate) const UNLISTED: Hash = Hash([0; 32]);

/// The homes that this process has reviewed, with their groups. A review reads every record.
static REVIEWED: Mutex<BTreeSet<(PathBuf, GroupId)>> = Mutex::new(BTreeSet::new());

/// A home's record of the owner and number of each share that it has files for.
pub struct ShareRecords<'a>(&'a Home);

#[derive(PartialEq, Serialize, Deserialize)]
struct Record {
    owner: Name,
    /// The group in which `id` was last found to be this share's.
    group: GroupId,
    /// Absent once nothing is served under it.
    id: Option<ShareId>,
    /// The group that gave `id` out. Releases before 0.5 did not record it.
    #[serde(default)]
    origin: Option<GroupId>,
    /// The versions in this device's store that a restored group does not know, the newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unknown: Vec<Hash>,
    /// Whether a store may turn up with work that the group does not know. See [`marker`].
    #[serde(default)]
    is_after_restore: bool,
    /// Whether the store is from an earlier group, and this one has not used it.
    #[serde(default)]
    is_left_over: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lost: Option<Lost>,
}

/// What was served of a share that the group does not know. A restore of a later backup brings it back.
#[derive(PartialEq, Serialize, Deserialize)]
struct Lost {
    id: ShareId,
    /// The newest first.
    versions: Vec<Hash>,
}

impl Record {
    fn add_unknown(&mut self, mut roots: Vec<Hash>) {
        let earlier = HashSet::<_>::from_iter(self.unknown.clone());
        roots.retain(|root| !earlier.contains(root));
        self.unknown.splice(..0, roots);
    }

    fn is_of(&self, share: &ShareView, origin: Origin) -> bool {
        self.owner == share.creator
            && self.origin.map_or(origin.is_inherited, |it| it == origin.group)
    }
}

impl<'a> ShareRecords<'a> {
    /// The records in `home`.
    pub fn new(home: &'a Home) -> Self {
        Self(home)
    }

    /// Stops serving each share that the device's group does not know as it was recorded.
    /// Call it before serving. It asks only if the group has changed.
    pub async fn review(&self, client: &Client) -> Result<(), Refusal> {
        let group = client.group().roster().group;
        let are_settled = move |it: &ShareRecords| {
            if !it.folder().exists() {
                return Ok(true);
            }
            let _no_review = lock(&it.folder(), HOMES_LOCK, File::lock_shared)?;
            Ok(it.shares()?.iter().all(|name| it.is_settled(name, group)))
        };
        if !self.behind_locks(are_settled).await? {
            let _alone = self.behind_locks(|it| lock(&it.folder(), HOMES_LOCK, File::lock)).await?;
            self.review_alone(client).await?;
        }
        REVIEWED.lock().insert((self.folder(), group));
        Ok(())
    }

    /// Whether a review would leave the share's record as it is.
    fn is_settled(&self, name: &Name, group: GroupId) -> bool {
        self.load(name).is_ok_and(|record| record.is_none_or(|it| it.group == group))
    }

    /// Call it before binding a version of the share, or using this device's copy. A copy that was
    /// kept for another owner under this name is set aside.
    pub async fn record(
        &self,
        client: &Client,
        name: &Name,
        id: ShareId,
        owner: &Name,
    ) -> Result<(), Refusal> {
        let group = client.group().roster().group;
        if !REVIEWED.lock().contains(&(self.folder(), group)) || !self.is_settled(name, group) {
            self.review(client).await?;
        }
        let _alone = self.behind_locks(with(name, |it, name| it.lock_share(name))).await?;
        let earlier = self.load(name)?;
        let origin = match earlier.as_ref().filter(|it| it.id == Some(id)).and_then(|it| it.origin)
        {
            None => Some(client.origin(id).await?.group),
            known => known,
        };
        let (owner, unknown) = (owner.clone(), Vec::new());
        let is_after_restore = origin != Some(group);
        let mut record = Record {
            owner,
            group,
            id: Some(id),
            origin,
            is_after_restore,
            is_left_over: false,
            unknown,
            lost: None,
        };
        match &earlier {
            Some(earlier) if earlier.owner != record.owner => {
                self.on_disk(with(name, |it, name| it.set_store_aside(name))).await?
            }
            Some(earlier) => {
                // Release 0.4 listed only the newest of the versions that a restore had lost.
                record.is_after_restore |= earlier.is_after_restore || !earlier.unknown.is_empty();
                // An owner may have published some of them again.
                record.unknown = unknown_roots(client, name, &earlier.unknown).await?;
            }
            // A home from a backup may be older than its store.
            None => record.is_after_restore |= self.stored_versions(name, id).await == [UNLISTED],
        }
        let is_marked = with(name, move |it, name| marker(it.0, name, group).exists());
        let is_new_store = record.is_after_restore && !self.on_disk(is_marked).await;
        if is_new_store {
            let stored = self.stored_versions(name, id).await;
            record.add_unknown(unknown_roots(client, name, &stored).await?);
        }
        if Some(&record) != earlier.as_ref() {
            // A disk that is full at the upgrade must still be freed, and the origin can wait.
            let can_wait = earlier.is_some_and(|it| Record { origin, ..it } == record);
            self.save(name, &record).or_else(|why| if can_wait { Ok(()) } else { Err(why) })?;
        }
        if is_new_store {
            self.on_disk(with(name, move |it, name| it.mark(name, group))).await;
        }
        // Also for a record that was there: the call that saved it may have failed after that.
        let folder = self.folder();
        blocking(move || durable::sync_path(&folder)).await.map_err(local)
    }

    /// Has the home use a store of its own group. [`Self::record`] comes first.
    pub(crate) async fn follow_group(&self, name: &Name) -> Result<(), Refusal> {
        let (home, name) = (self.0.clone(), name.clone());
        blocking(move || groups::follow(&home, &name)).await
    }

    pub(crate) fn is_left_over(&self, name: &Name) -> bool {
        self.load(name).ok().flatten().is_some_and(|it| it.is_left_over)
    }

    /// The folders in which this device has set copies of the share aside. Only the user deletes them.
    pub fn set_aside(&self, name: &Name) -> Vec<PathBuf> {
        let (store, prefix) = (Store(self.0).place_of(name), format!("{name} set aside "));
        let names = names_in(&store.with_file_name("")).unwrap_or_default().into_iter();
        let stores = names.filter(|it| it.starts_with(&prefix)).map(|it| store.with_file_name(it));
        let inside = names_in(&store).unwrap_or_default().into_iter();
        let trees =
            inside.filter(|it| it.starts_with(tree_names::SET_ASIDE)).map(|it| store.join(it));
        stores.chain(trees).collect()
    }

    /// The shares that have a store, each with the number that it has or had. It waits for the disk.
    pub(crate) fn with_stores(&self) -> Vec<(Name, ShareId)> {
        let numbered = |name: Name| {
            let record = self.load(&name).ok()??;
            Some((name, record.id.or(record.lost.map(|it| it.id))?))
        };
        let all = self.shares().unwrap_or_default().into_iter();
        all.filter(|it| Store(self.0).share(it).exists()).filter_map(numbered).collect()
    }

    /// The versions whose manifests this device has, the newest first. It asks no other device.
    pub(crate) fn versions_at_hand(&self, name: &Name) -> Result<Vec<Stored>, Refusal> {
        let lost = self.load(name).ok().flatten().and_then(|it| Some(it.lost?.versions));
        names::stored_versions(self.0, name, lost.unwrap_or_default())
    }

    /// A group that knows the stored version `root`.
    pub(crate) fn group_of(&self, name: &Name, root: Hash) -> Option<GroupId> {
        let Record { group, id, unknown, .. } = self.load(name).ok()??;
        (id.is_some() && !unknown.contains(&root) && !unknown.contains(&UNLISTED)).then_some(group)
    }

    /// The versions in this device's store that may be later work than its restored group knows of.
    pub(crate) fn unknown_versions(&self, name: &Name) -> Result<Vec<Hash>, Refusal> {
        Ok(self.load(name)?.map(|record| record.unknown).unwrap_or_default())
    }

    /// Call it once nothing would be lost with the versions `roots`. It waits for the disk.
    pub(crate) fn clear_unknown_versions(
        &self,
        name: &Name,
        roots: &[Hash],
    ) -> Result<(), Refusal> {
        let _alone = self.lock_share(name)?;
        let Some(mut record) = self.load(name)? else { return Ok(()) };
        let roots = HashSet::<_>::from_iter(roots);
        record.unknown.retain(|root| !roots.contains(root));
        self.save(name, &record)
    }

    /// The shares whose stores have files, and [`Self::unknown_versions`]. It waits for the disk.
    pub(crate) fn with_later_work(&self) -> Result<Vec<Name>, Refusal> {
        let mut found = Vec::new();
        for name in self.shares()? {
            let has_files = || {
                let own = Store(self.0).own_names(&name);
                Ok::<_, Refusal>(own.is_another_groups() || own.has_files().map_err(local)?)
            };
            if !self.unknown_versions(&name)?.is_empty() && has_files()? {
                found.push(name);
            }
        }
        Ok(found)
    }

    fn shares(&self) -> Result<Vec<Name>, Refusal> {
        let name = |file: &String| file.strip_suffix(".json")?.parse().ok();
        Ok(names_in(&self.folder()).map_err(local)?.iter().filter_map(name).collect())
    }

    async fn review_alone(&self, client: &Client) -> Result<(), Refusal> {
        let (group, mut records) = (client.group().roster().group, Vec::new());
        for name in self.shares()? {
            match twice::load::<Record>(self.0, &file(&name)) {
                Err(error) if twice::is_lost(&error) => {
                    tracing::warn!(share = %name, "has lost its record of the owner: {error}");
                    self.replace_lost(client, &name).await?;
                }
                record => {
                    let record = record.map_err(local)?.filter(|it| it.group != group);
                    records.extend(record.map(|it| (name, it)));
                }
            }
        }
        // A share that comes back needs its number, which another may have had meanwhile.
        records.sort_by_key(|(_, record)| record.id.is_none());
        for (name, record) in records {
            self.review_one(client, &name, record).await?;
        }
        Ok(())
    }

    async fn review_one(
        &self,
        client: &Client,
        name: &Name,
        mut record: Record,
    ) -> Result<(), Refusal> {
        let (group, own) = (client.group().roster().group, Store(self.0).own_names(name));
        // It may be a copy of a home that is still in that group, with a store of release 0.6.
        blocking(move || own_names::give(&own, record.group)).await;
        let Some(id) = record.id.or(record.lost.as_ref().map(|it| it.id)) else { return Ok(()) };
        let share = match client.share(name.clone()).await {
            Ok(it) if it.id == id && record.is_of(&it, client.origin(id).await?) => Some(it),
            Ok(_) | Err(Refusal::NoSuchName(_)) => None,
            Err(refusal) => return Err(refusal),
        };
        if share.is_none() && record.id.is_none() {
            return self.save(name, &Record { group, ..record });
        }
        let library = self.0.library_dir();
        if let Some(Lost { versions, .. }) = record.lost.take_if(|_| share.is_some()) {
            let (library, name) = (library.clone(), name.clone());
            blocking(move || bind_again(&library, &name, id, &versions)).await?;
        }
        let mut stored = self.stored_versions(name, id).await;
        if let Some(share) = &share {
            // The backup may lack its appointment, and an `unshare` must still find its copy.
            if !stored.is_empty() {
                client.report_old_store(name.clone()).await?;
            }
            if share.ended && !stored.is_empty() {
                tracing::warn!(share = %name, "was unshared before the backup; `mirrors/{name}` stays until it is deleted by hand");
            }
            stored = unknown_roots(client, name, &stored).await?;
            if !stored.is_empty() {
                tracing::warn!(share = %name, "`mirrors/{name}` has versions that this group does not know");
            }
        }
        record.add_unknown(stored);
        (record.is_after_restore, record.is_left_over) = (true, true);
        if share.is_none() {
            tracing::warn!(share = %name, "this group does not know it; share it again");
            let at = library.clone();
            let versions = blocking(move || Library::open(at)?.versions(id)).await;
            record.lost.get_or_insert(Lost { id, versions: versions.unwrap_or_default() });
            // First, as only the bindings list the versions.
            self.save(name, &record)?;
            unbind(&library, id).map_err(local)?;
        }
        self.save(name, &Record { group, id: share.map(|_| id), ..record })?;
        self.mark(name, group);
        Ok(())
    }

    /// For a record of which both copies are damaged. A name passes to another owner only if a restore
    /// has lost its share. Where that may be so, nothing of it is served, and its copy is set aside.
    async fn replace_lost(&self, client: &Client, name: &Name) -> Result<(), Refusal> {
        let (group, library) = (client.group().roster().group, self.0.library_dir());
        let (at, of) = (library.clone(), name.clone());
        let bound = blocking(move || Library::open(at)?.shares_bound_to(&of)).await?;
        let share = match client.share(name.clone()).await {
            Err(Refusal::NoSuchName(_)) => None,
            share => Some(share?),
        };
        if let Some(ShareView { id, creator: owner, .. }) = share
            && bound.iter().all(|it| *it == id)
        {
            let (origin, first) = tokio::try_join!(client.origin(id), client.origin(0))?;
            // The share was in a backup, or no share was.
            if origin.group != group || first.group == group {
                // The versions that the group does not know must be listed again.
                fs::remove_dir(marker(self.0, name, group)).ok();
                let (id, is_after_restore) = (Some(id), origin.group != group);
                let (origin, unknown) = (Some(origin.group), Vec::new());
                let record = Record {
                    owner,
                    group,
                    id,
                    origin,
                    is_after_restore,
                    is_left_over: false,
                    unknown,
                    lost: None,
                };
                return self.save(name, &record);
            }
        }
        bound.into_iter().try_for_each(|id| unbind(&library, id)).map_err(local)?;
        self.set_store_aside(name)?;
        twice::remove(self.0, &file(name)).map_err(local)
    }

    /// The versions that this device may have fetched files for, the newest first. Those that the
    /// library cannot name are [`UNLISTED`].
    async fn stored_versions(&self, name: &Name, id: ShareId) -> Vec<Hash> {
        let library = self.0.library_dir();
        let (home, name) = (self.0.clone(), name.clone());
        let look = move || {
            let (store, own) = (Store(&home).share(&name), Store(&home).own_names(&name));
            if !store.exists() {
                return Some(Vec::new());
            }
            let library = Library::open(library).ok()?;
            let mut versions = library.versions(id).ok()?;
            // Nothing else in the folder would ever be deleted or replaced.
            let is_filled =
                own.is_anothers() && (store.join(TREE).exists() || own.objects().exists());
            if !is_filled && !own.has_files().ok()? {
                return Some(versions);
            }
            let share = LocalShare { home, library: library.into(), name, id };
            share.open(&|_| ControlFlow::Continue(())).ok()?.move_old_folders_in().ok();
            let listed = HashSet::from_iter(versions.iter().copied());
            let has_unlisted = versions.is_empty() || !own.versions().ok()?.is_subset(&listed);
            versions.extend(has_unlisted.then_some(UNLISTED));
            Some(versions)
        };
        blocking(look).await.unwrap_or(vec![UNLISTED])
    }

    /// Makes the share's store, unless there is one, as one with no later work.
    pub(crate) async fn begin_store(&self, name: &Name) -> Result<(), Refusal> {
        self.on_disk(with(name, |it, name| it.make_store(name))).await
    }

    fn make_store(&self, name: &Name) -> Result<(), Refusal> {
        match self.load(name)? {
            Some(record)
                if record.is_after_restore
                    && !Store(self.0).share(name).exists()
                    && Store(self.0).require_in_reach(name).is_ok() =>
            {
                fs::create_dir_all(marker(self.0, name, record.group)).map_err(local)
            }
            _ => Ok(()),
        }
    }

    fn set_store_aside(&self, name: &Name) -> Result<(), Refusal> {
        set_store_aside(self.0, name, &self.versions_at_hand(name)?)
    }

    /// Waits for a review, and for other changes to this record.
    fn lock_share(&self, name: &Name) -> Result<[File; 2], Refusal> {
        let own = lock(&self.folder(), &format!("{name}.lock"), File::lock)?;
        Ok([own, lock(&self.folder(), HOMES_LOCK, File::lock_shared)?])
    }

    /// For `work` that waits for those locks, whose holders need the pool.
    async fn behind_locks<T: Send + 'static>(
        &self,
        work: impl FnOnce(&ShareRecords) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let home = self.0.clone();
        behind_lock(move || work(&ShareRecords(&home))).await.map_err(local)?
    }

    /// For `work` that waits for a store's disk.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&ShareRecords) -> T + Send + 'static,
    ) -> T {
        let home = self.0.clone();
        blocking(move || work(&ShareRecords(&home))).await
    }

    fn load(&self, name: &Name) -> Result<Option<Record>, Refusal> {
        twice::load(self.0, &file(name)).map_err(local)
    }

    fn save(&self, name: &Name, record: &Record) -> Result<(), Refusal> {
        twice::save(self.0, &file(name), record).map_err(local)
    }

    /// Leaves the [`marker`], unless the store's disk is away.
    fn mark(&self, name: &Name, group: GroupId) {
        if Store(self.0).require_in_reach(name).is_ok() {
            fs::create_dir(marker(self.0, name, group)).ok();
        }
    }

    fn folder(&self) -> PathBuf {
        self.0.path().join(TITLES)
    }
}

/// An empty folder that says that a store was compared with what `group` knows. It lies in the store,
/// whose disk may come and go without the home's. If it cannot be made, the comparison is repeated.
fn marker(home: &Home, name: &Name, group: GroupId) -> PathBuf {
    Store(home).share(name).join(format!("{KNOWN_TO}{group}"))
}

/// Those of `roots` that the group does not keep, or does not show to this device.
async fn unknown_roots(client: &Client, name: &Name, roots: &[Hash]) -> Result<Vec<Hash>, Refusal> {
    if roots.is_empty() {
        return Ok(Vec::new());
    }
    let mut known = HashSet::from([client.share(name.clone()).await?.newest.root]);
    match client.kept_versions(name.clone()).await {
        Ok(kept) => known.extend(kept.iter().map(|it| it.root)),
        Err(Refusal::Denied(_)) => {}
        Err(refusal) => return Err(refusal),
    }
    Ok(roots.iter().copied().filter(|root| !known.contains(root)).collect())
}

fn file(name: &Name) -> String {
    format!("{TITLES}/{name}")
}

/// Gives `work` a name that it can take to another thread.
fn with<T, F: FnOnce(&ShareRecords, &Name) -> T>(
    name: &Name,
    work: F,
) -> impl FnOnce(&ShareRecords) -> T + use<T, F> {
    let name = name.clone();
    move |records| work(records, &name)
}

fn lock(folder: &Path, name: &str, take: fn(&File) -> io::Result<()>) -> Result<File, Refusal> {
    files::private_folder(folder).map_err(local)?;
    // NFS gives a shared lock only to a reader.
    let file = File::options().read(true).append(true).create(true).open(folder.join(name));
    file.and_then(|file| take(&file).map(|()| file)).map_err(local)
}

/// Serves those of `versions` that the library still has.
fn bind_again(library: &Path, name: &Name, id: ShareId, versions: &[Hash]) -> Result<(), Refusal> {
    let library = Library::open(library)?;
    let mut kept = versions.iter().rev().filter(|it| library.unbound_catalog(name, **it).is_ok());
    Ok(kept.try_for_each(|root| library.bind(name, *root, id))?)
}

/// Durably removes a library's bindings of every version of the share `id`.
fn unbind(library: &Path, id: ShareId) -> io::Result<()> {
    let (bound, prefix) = (library.join("bound"), format!("{id}-"));
    let bindings = names_in(&bound)?;
    for binding in bindings.iter().filter(|binding| binding.starts_with(&prefix)) {
        fs::remove_file(bound.join(binding))?;
    }
    // Also if none was left: an earlier call may have removed them, and then failed here.
    if bound.exists() { durable::sync_path(&bound) } else { Ok(()) }
}
