//! Verified listings. A version never changes, so each is paid for once and then cached.

use std::sync::Arc;

use bytes::Bytes;
use countdown_content::{
    Entry, FileEntry, Kind, Listing, Proven, count_lacking, read_own_page, verify_page,
};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Hash, Outcome, Refusal, SharePath};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::Capability;
use crate::cache::{Lru, Weighted, launch, lru, trim};
use crate::disk_cache::DiskCache;
use crate::listed::{Listed, MAX_ENTRIES};

/// Past this many folders the oldest count of look-ups starts again.
const MAX_FOLDERS: usize = 4_096;

/// What a path holds, and each of its names as its owner spells it.
pub(crate) type Spelled = (Listed, Arc<[Box<str>]>);

/// All the pages of one listing.
#[derive(Clone)]
struct Pages {
    listed: Listed,
    spelled: Arc<[Box<str>]>,
    /// The last page that came from a peer, with its cursor. All others are stored.
    held: Option<(u64, Bytes)>,
    /// Its fingerprint, if the capability follows.
    first_page: Option<Hash>,
}

/// One capability's cached listings.
pub(crate) struct Listings {
    memory: Mutex<Weighted<SharePath, Spelled, Option<Spelled>>>,
    /// Paid for while no grantor could confirm what they lack. The next attempt only asks for that.
    unconfirmed: Mutex<Weighted<SharePath, Pages>>,
    disk_cache: Option<DiskCache>,
    paid: Mutex<Paid>,
    /// How many names were sought in each folder.
    look_ups: Mutex<Lru<SharePath, u64>>,
}

/// The units that listings have cost.
#[derive(Clone, Copy, Default)]
pub(crate) struct Paid {
    /// For the pages of folders.
    pub pages: u64,
    /// For single files and links.
    pub entries: u64,
}

impl Listings {
    pub fn new(disk_cache: Option<DiskCache>) -> Self {
        Self {
            memory: Mutex::new(Weighted::new(MAX_ENTRIES)),
            unconfirmed: Mutex::new(Weighted::new(MAX_ENTRIES)),
            disk_cache,
            paid: Mutex::default(),
            look_ups: Mutex::new(lru()),
        }
    }

    pub fn paid(&self) -> Paid {
        *self.paid.lock()
    }

    /// Gives how many there have been, with this one.
    pub fn count_look_up_in(&self, folder: &SharePath) -> u64 {
        let mut all = self.look_ups.lock();
        trim(&mut all, MAX_FOLDERS);
        let count = all.get_or_insert_mut_ref(folder, || 0);
        *count += 1;
        *count
    }
}

impl Capability {
    /// Lists a folder, or gives the entry of a file or link. The first time costs a unit a page.
    /// A path that leads through a link is refused; see [`Self::following`].
    ///
    /// ```no_run
    /// # use countdown_client::{Capability, Listed};
    /// # async fn example(cap: Capability) -> Result<(), countdown_model::Refusal> {
    /// if let Listed::Folder { entries, .. } = cap.list(&"sh010".parse()?).await? {
    ///     println!("{} entries", entries.len());
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn list(&self, path: &SharePath) -> Result<Listed, Refusal> {
        self.in_one_version(|fixed| async move {
            Ok(match fixed.cached_kind(path).transpose()? {
                Some(Kind::File(entry)) => Listed::File(entry),
                Some(Kind::Link(link)) => Listed::Link(link),
                _ => fixed.list_spelled(path).await?.0,
            })
        })
        .await
    }

    pub(crate) async fn list_spelled(&self, path: &SharePath) -> Result<Spelled, Refusal> {
        loop {
            // It may have joined a listing that was cut short.
            if let Some(listed) = self.list_within(path, u64::MAX).await? {
                return Ok(listed);
            }
        }
    }

    /// `None` if that takes peers more than `most_pages`. Those that came are kept on the disk.
    pub(crate) async fn list_within(
        &self,
        path: &SharePath,
        most_pages: u64,
    ) -> Result<Option<Spelled>, Refusal> {
        let flight = {
            let mut memory = self.listings().memory.lock();
            let listed = memory.get(path);
            if listed.is_some() || (most_pages == 0 && !memory.fetching.contains(path)) {
                return Ok(listed);
            }
            let start = || launch(self.clone().list_and_keep(path.clone(), most_pages));
            memory.fetching.get_or_insert_ref(path, start).clone()
        };
        flight.await
    }

    /// The entries of `folder`, if its listing is in memory.
    pub fn cached_entries(&self, folder: &SharePath) -> Option<Arc<[Entry]>> {
        let (listed, _) = self.fixed_now().listings().memory.lock().get(folder)?;
        if let Listed::Folder { entries, .. } = listed { Some(entries) } else { None }
    }

    /// What [`Self::stat`] would say, if that is in memory.
    pub fn cached_kind(&self, path: &SharePath) -> Option<Result<Kind, Refusal>> {
        let fixed = self.fixed_now();
        if let Some(kind) = fixed.cached_by_a_part(path) {
            return Some(kind);
        }
        let known = fixed.known(path);
        if let Some(entry) = known.entry {
            return Some(Ok(Kind::File(entry)));
        }
        if let Some(target) = known.target {
            return Some(Ok(Kind::Link(*target)));
        }
        if let Some(link) = known.link.filter(|link| link != path) {
            return Some(Err(Refusal::IsLink(link)));
        }
        let mut memory = fixed.listings().memory.lock();
        if let Some((listed, _)) = memory.get(path) {
            return Some(Ok(listed.kind()));
        }
        let Some(parent) = path.parent() else { return Some(Ok(Kind::Folder(None))) };
        match memory.get(&parent)?.0 {
            Listed::Link(_) => Some(Err(Refusal::IsLink(parent))),
            listed => listed.answer_for(path),
        }
    }

    /// Only a part that has the path can say that it is absent.
    fn cached_by_a_part(&self, path: &SharePath) -> Option<Result<Kind, Refusal>> {
        let payers = self.payers().filter(|_| !path.is_root())?;
        self.each().iter().enumerate().find_map(|(place, part)| {
            let scope = Some(payers.scope_of(place)).filter(|it| it.reveals(path))?;
            let kind = part.cached_kind(path)?;
            (scope.covers(path) || !matches!(kind, Err(Refusal::NoSuchPath(_)))).then_some(kind)
        })
    }

    /// In a folder that is partly in scope each entry is proven, but not that none is left out. So
    /// a grantor must confirm that the scope's other names are missing. Failing that, other peers are asked for more.
    async fn list_all(
        &self,
        path: &SharePath,
        most_pages: u64,
    ) -> Result<Option<Spelled>, Refusal> {
        let disk_cache = self.listings().disk_cache.as_ref();
        let unconfirmed = self.listings().unconfirmed.lock().remove(path);
        let pages = match unconfirmed {
            None => self.list_pages(path, disk_cache, most_pages).await?,
            paid_for => paid_for,
        };
        let Some(pages) = pages else { return Ok(None) };
        let Pages { mut listed, spelled, held, first_page } = pages.clone();
        if let Some((cursor, body)) = held {
            // The pages are not kept whole until they have passed, as they may be a liar's.
            let checked = match &mut listed {
                Listed::Folder { entries, .. } => Box::pin(self.add_hidden(path, entries)).await,
                Listed::File(_) | Listed::Link(_) => Ok(false),
            };
            if checked.as_ref().is_err_and(|refusal| refusal.outcome() == Outcome::Unavailable) {
                self.listings().unconfirmed.lock().keep(path.clone(), pages, listed.weight());
            }
            let is_doubted = checked?;
            match disk_cache {
                Some(disk_cache) if is_doubted => disk_cache.clear().await,
                Some(disk_cache) => disk_cache.store(path, cursor, body).await,
                None => {}
            }
        }
        self.earlier_listings().inspect(|all| all.keep(path, listed.clone(), first_page));
        Ok(Some((listed, spelled)))
    }

    /// Says whether any peer claimed to have more.
    async fn add_hidden(
        &self,
        path: &SharePath,
        entries: &mut Arc<[Entry]>,
    ) -> Result<bool, Refusal> {
        let (scope, mut heard) = (self.terms().await?.scope, Vec::new());
        while let lacking @ 1.. = count_lacking(&scope, path, entries) {
            // A grantor's word spares the question to other peers, who matter only if a name is hidden.
            let refusal = match self.confirm_listing(path, lacking).await {
                Err(refusal @ Refusal::Corrupt(_)) => refusal,
                confirmed => return confirmed.map(|()| !heard.is_empty()),
            };
            let other = self.recount(path, entries.len(), &mut heard).await?.ok_or(refusal)?;
            let pages = other.list_pages(path, None, u64::MAX).await?;
            if let Some(Listed::Folder { entries: more, .. }) = pages.map(|it| it.listed) {
                let mut all = [&entries[..], &more[..]].concat();
                all.sort_by(|one, other| one.name.cmp(&other.name));
                all.dedup_by(|one, other| one.name == other.name);
                *entries = all.into();
            }
        }
        Ok(!heard.is_empty())
    }

    async fn list_pages(
        &self,
        path: &SharePath,
        disk_cache: Option<&DiskCache>,
        mut most_pages: u64,
    ) -> Result<Option<Pages>, Refusal> {
        let (mut all, mut pages, mut cursor, mut held) = (Vec::<Entry>::new(), 0, 0, None);
        let (mut first_page, mut hides_folders) = (None, false);
        loop {
            let page = self.page(path, cursor, all.last(), disk_cache).await;
            // A later page is missing from the disk, so this one does not complete the listing.
            if let Some((cursor, body)) = held.take_if(|_| !matches!(page, Ok((_, None))))
                && let Some(disk_cache) = disk_cache
            {
                disk_cache.store(path, cursor, body).await;
            }
            let (Proven { listing, spelled, digest }, sent) = page?;
            if cursor == 0
                && let Some(earlier) = self.earlier_listings()
            {
                first_page = Some(listing.fingerprint(&self.terms().await?.scope, path));
                // The digest shows that an earlier version's further pages still hold.
                if let Some((listed @ Listed::Folder { digest: its, pages: 2.., .. }, _)) =
                    earlier.get(path)
                    && its == digest
                {
                    return Ok(Some(Pages { listed, spelled: spelled.into(), held, first_page }));
                }
            }
            most_pages -= u64::from(sent.is_some());
            (pages, held) = (pages + 1, sent.map(|body| (cursor, body)).or(held));
            let listed = match listing {
                Listing::File(entry) => Listed::File(entry),
                Listing::Link(link) => Listed::Link(link),
                Listing::Page { next: Some(_), .. } if most_pages == 0 => {
                    if let Some((disk_cache, (cursor, body))) = disk_cache.zip(held) {
                        disk_cache.store(path, cursor, body).await;
                    }
                    return Ok(None);
                }
                Listing::Page { entries, next, modified, hides_folders: says_so } => {
                    all.extend(entries);
                    hides_folders |= says_so;
                    if let Some(next) = next {
                        cursor = next;
                        continue;
                    }
                    Listed::Folder { entries: all.into(), pages, modified, digest, hides_folders }
                }
            };
            return Ok(Some(Pages { listed, spelled: spelled.into(), held, first_page }));
        }
    }

    async fn list_and_keep(
        self,
        path: SharePath,
        most_pages: u64,
    ) -> Result<Option<Spelled>, Refusal> {
        let listed = match self.inherit(&path).await {
            Some(listed) => Ok(Some(listed)),
            None if let Some(payers) = self.payers() => {
                self.list_parts(payers, &path, most_pages).await
            }
            None => match self.list_all(&path, most_pages).await {
                Err(refusal) if self.has_lost_its_version(&refusal) => {
                    self.list_if_unchanged(&path, refusal).await.map(Some)
                }
                listed => listed,
            },
        };
        let mut memory = self.listings().memory.lock();
        memory.fetching.pop(&path);
        if let Ok(Some(listed)) = &listed {
            memory.keep(path, listed.clone(), listed.0.weight());
        }
        listed
    }

    /// An earlier version's listing of `path`, if the folder above shows that it still holds. That
    /// one is listed for the purpose only if it has been before, and costs no more than this one.
    fn inherit<'a>(&'a self, path: &'a SharePath) -> BoxFuture<'a, Option<Spelled>> {
        Box::pin(async move {
            let (earlier, parent) = (self.earlier_listings()?, path.parent()?);
            let (listed, _) = earlier.get(path)?;
            let Listed::Folder { digest, pages, .. } = listed else { return None };
            let is_cheap =
                |above| matches!(above, Listed::Folder { pages: its, .. } if its <= pages);
            let is_listed = self.listings().memory.lock().get(&parent).is_some();
            if !is_listed && !earlier.get(&parent).is_some_and(|it| is_cheap(it.0)) {
                return None;
            }
            let (above, spelled) = self.list_spelled(&parent).await.ok()?;
            let entry =
                above.entry(path.name()).filter(|it| it.digest.as_deref() == digest.as_ref())?;
            Some((listed, spelled.iter().cloned().chain([entry.spelled().into()]).collect()))
        })
    }

    /// The page at `cursor`, whose names must all come after `previous`, and its body if a peer sent it.
    pub(crate) async fn page(
        &self,
        path: &SharePath,
        cursor: u64,
        previous: Option<&Entry>,
        disk_cache: Option<&DiskCache>,
    ) -> Result<(Proven, Option<Bytes>), Refusal> {
        let verify = |terms: &Terms, body: Bytes| {
            let page = verify_page(self.root(terms), &terms.scope, path, cursor, &body).ok()?;
            self.remember_folder_of(path, &terms.scope);
            let in_order = match (&page.listing, previous) {
                (Listing::Page { entries, .. }, Some(previous)) => {
                    entries.first().is_none_or(|first| first.name > previous.name)
                }
                _ => true,
            };
            in_order.then_some((page, body))
        };
        let mut same_as = if cursor == 0 { self.earlier_first_page(path).await? } else { None };
        if let Some(disk_cache) = disk_cache
            && let terms = self.terms().await?
            && self.require_fixed().is_ok()
            && let Some(body) = disk_cache.load(&terms.scope, path, cursor).await
        {
            if let Some((page, _)) = verify(&terms, body.clone()) {
                return self.refuse_if_revoked(disk_cache).await.map(|()| (page, None));
            }
            let stored = self.feed().and_then(|_| read_own_page(&terms.scope, path, cursor, &body));
            same_as = same_as.or(stored.map(|it| it.listing.fingerprint(&terms.scope, path)));
        }
        if let Some(same_as) = same_as
            && let Some((_, body)) = self.unchanged_page(path, cursor, same_as).await?
            && let Some((page, body)) = verify(&self.terms().await?, body)
        {
            return Ok((page, Some(body)));
        }
        let operation = Operation::list(path.clone(), cursor);
        let (page, body) = self.fetch(path, self.known(path), operation, &verify).await?;
        match page.listing {
            Listing::Page { .. } => self.listings().paid.lock().pages += 1,
            Listing::File(_) | Listing::Link(_) => self.listings().paid.lock().entries += 1,
        }
        Ok((page, Some(body)))
    }

    /// Whether this capability follows, and has listed `folder` in any version. Listing it again is
    /// then free unless it has changed.
    pub fn has_listed(&self, folder: &SharePath) -> bool {
        let earlier = self.earlier_listings().and_then(|all| all.get(folder));
        matches!(earlier, Some((Listed::Folder { .. }, _)))
    }

    /// Whether [`Self::stat_in_folder`] would find the folder of `path` [listed](Self::has_listed).
    pub fn has_listed_folder_of(&self, path: &SharePath) -> bool {
        self.payer(path).has_listed(&path.parent().unwrap_or_default())
    }

    /// The entry of a file that was opened or listed in an earlier version, if it is the same in this
    /// fixed handle's. Free.
    pub async fn unchanged_file(&self, path: &SharePath) -> Result<Option<FileEntry>, Refusal> {
        if self.feed().is_none() {
            return Ok(None);
        }
        Box::pin(self.through_parts(path, |it| async move { it.own_unchanged_file(path).await }))
            .await
    }

    async fn own_unchanged_file(&self, path: &SharePath) -> Result<Option<FileEntry>, Refusal> {
        if self.has_listed(path) {
            return Ok(None);
        }
        let Some(same_as) = self.earlier_first_page(path).await? else { return Ok(None) };
        let Some((Proven { listing: Listing::File(entry), .. }, _)) =
            self.unchanged_page(path, 0, same_as).await?
        else {
            return Ok(None);
        };
        self.remember_entry(path, entry);
        Ok(Some(entry))
    }

    async fn earlier_first_page(&self, path: &SharePath) -> Result<Option<Hash>, Refusal> {
        let Some(earlier) = self.earlier_listings() else { return Ok(None) };
        Ok(earlier.first_page(&self.terms().await?, path))
    }

    /// A page and its body, if it has the fingerprint `same_as`. Free.
    async fn unchanged_page(
        &self,
        path: &SharePath,
        cursor: u64,
        same_as: Hash,
    ) -> Result<Option<(Proven, Bytes)>, Refusal> {
        let verify = |terms: &Terms, body: Bytes| {
            let page = verify_page(self.root(terms), &terms.scope, path, cursor, &body).ok()?;
            (page.listing.fingerprint(&terms.scope, path) == same_as).then_some((page, body))
        };
        let operation = Operation::List { path: path.clone(), cursor, same_as: Some(same_as) };
        match self.fetch(path, self.known(path), operation, &verify).await {
            Err(Refusal::BadInput(_)) => Ok(None),
            page => page.map(Some),
        }
    }

    /// The names were delivered long ago, but a listing that still works after a revocation would
    /// mislead whoever checks that it took.
    async fn refuse_if_revoked(&self, disk_cache: &DiskCache) -> Result<(), Refusal> {
        let status = self.leaf_status();
        if status.ask().await == Err(Refusal::Revoked) {
            disk_cache.clear().await;
        }
        status.confirm().await
    }
}
