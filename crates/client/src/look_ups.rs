//! Finding out what a name stands for, within what a pass allows.
//!
//! A pass pays for each folder's listing, and for no look-up of one name. So a reader that looks at
//! many names gets them from their folders. See `journal/what-a-pass-pays-for.md`.
//!
//! A symbolic link's target is asked for like any other path, so a link shows only what the
//! capability covers anyway.

use countdown_content::Kind;
use countdown_model::{Outcome, Refusal, SharePath};

use crate::listing::Spelled;
use crate::{Capability, Listed};

/// So many files of a version are looked up alone, which is quicker, and free if they are missing.
const SINGLE_LOOK_UPS: u64 = 2;
/// As in Linux.
const MAX_LINKS: usize = 40;

impl Capability {
    /// What is at `path`. Free if it was read or its folder was listed. Otherwise the first two files
    /// cost a unit each, and a later name has its folder listed, which serves all that lie beside it.
    pub async fn stat(&self, path: &SharePath) -> Result<Kind, Refusal> {
        if let Some(kind) = self.cached_kind(path) {
            return kind;
        }
        Box::pin(self.in_one_version(|fixed| async move {
            let stat = |part: Self| async move {
                match part.listings().paid().entries < SINGLE_LOOK_UPS {
                    true => Ok(part.list(path).await?.kind()),
                    false => part.own_stat_among_others(path).await,
                }
            };
            fixed.through_parts(path, stat).await
        }))
        .await
    }

    /// Like [`Self::stat`], but it lists the folder of `path` first, however long that is.
    pub async fn stat_in_folder(&self, path: &SharePath) -> Result<Kind, Refusal> {
        let stat = |part: Self| async move {
            let folder = path.parent().unwrap_or_default();
            let listed = part.list(&folder).await?;
            if let Listed::Link(_) = listed {
                return Err(Refusal::IsLink(folder));
            }
            match listed.answer_for(path) {
                Some(answer) => answer,
                None => part.stat(path).await,
            }
        };
        self.fixed().await?.through_parts(path, stat).await
    }

    /// Runs `work` on `path`, and again on what each link leads to that it is refused for with
    /// [`Refusal::IsLink`]. A link that is not cached has its folder listed. For a following
    /// capability, this handle and the one in `work` should be the same [fixed](Self::fixed) one.
    pub async fn following<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        path: &SharePath,
        work: impl Fn(SharePath) -> F,
    ) -> Result<T, Refusal> {
        let mut reached = path.clone();
        for _ in 0..=MAX_LINKS {
            match work(reached.clone()).await {
                Err(Refusal::IsLink(link)) => reached = self.follow(&reached, &link).await?,
                result => return result,
            }
        }
        Err(Refusal::BadInput(format!("`{path}` leads through a loop of symbolic links")))
    }

    /// The file or folder that `path` leads to, and its own path.
    pub async fn resolve(&self, path: &SharePath) -> Result<(SharePath, Kind), Refusal> {
        self.in_one_version(|fixed| async move {
            let fixed = &*fixed;
            let stat = |path: SharePath| async move {
                match fixed.stat(&path).await? {
                    Kind::Link(_) => Err(Refusal::IsLink(path)),
                    kind => Ok((path, kind)),
                }
            };
            fixed.following(path, stat).await
        })
        .await
    }

    /// Like [`Self::list`], for the file or folder that `path` leads to.
    pub async fn list_through_links(&self, path: &SharePath) -> Result<Listed, Refusal> {
        self.in_one_version(|fixed| async move {
            let fixed = &*fixed;
            let list = |path: SharePath| async move {
                match fixed.list(&path).await? {
                    Listed::Link(_) => Err(Refusal::IsLink(path)),
                    listed => Ok(listed),
                }
            };
            fixed.following(path, list).await
        })
        .await
    }

    /// `path` with `link` replaced by its target. That there is a link was only a peer's word.
    async fn follow(&self, path: &SharePath, link: &SharePath) -> Result<SharePath, Refusal> {
        let proven = if path.is_within(link) {
            Box::pin(self.stat_among_others(link)).await
        } else {
            Ok(Kind::Folder(None))
        };
        match proven {
            Ok(Kind::Link(proven)) => {
                self.remember_link(path, link);
                format!("{}{}", proven.resolved(link), &path.as_str()[link.as_str().len()..])
                    .parse()
            }
            Ok(_) | Err(Refusal::IsLink(_)) => Err(Refusal::Corrupt(path.clone())),
            Err(refusal) => Err(refusal),
        }
    }

    /// Like [`Self::stat`], for a name whose neighbours may be wanted too, by this process or another.
    pub(crate) async fn stat_among_others(&self, path: &SharePath) -> Result<Kind, Refusal> {
        if let Some(kind) = self.cached_kind(path) {
            return kind;
        }
        self.through_parts(path, |it| async move { it.own_stat_among_others(path).await }).await
    }

    async fn own_stat_among_others(&self, path: &SharePath) -> Result<Kind, Refusal> {
        if self.cached_kind(path).is_none() {
            self.list_folder_of(path).await?;
        }
        match self.cached_kind(path) {
            Some(kind) => kind,
            None => Ok(self.list(path).await?.kind()),
        }
    }

    /// Like [`Self::list_spelled`], for such a name.
    pub(crate) async fn list_among_others(&self, path: &SharePath) -> Result<Spelled, Refusal> {
        let payer = self.payer(path).in_manner_of(self);
        let found = payer.list_folder_of(path).await?.and_then(|(folder, spelled)| {
            let entry = folder.entry(path.name())?;
            let listed = match &entry.kind {
                Kind::File(file) => Listed::File(*file),
                Kind::Link(link) => Listed::Link(link.clone()),
                Kind::Folder(_) => return None,
            };
            Some((listed, spelled.iter().cloned().chain([entry.spelled().into()]).collect()))
        });
        match found {
            Some(found) => Ok(found),
            None => self.list_spelled(path).await,
        }
    }

    /// `None` if `path` is better asked for alone. A folder of many pages is tried at its 1st, 2nd,
    /// 4th look-up and so on, for as many pages, so a few names never pay for a long listing.
    async fn list_folder_of(&self, path: &SharePath) -> Result<Option<Spelled>, Refusal> {
        let Some(folder) = path.parent().filter(|_| self.keeps_listings()) else { return Ok(None) };
        let (own, above) = (self.route(path).await?, self.route(&folder).await?);
        // A partial mirror may have the file and not its folder.
        let has_the_same_peers = own.peers().all(|peer| above.peers().any(|it| it == peer));
        let is_free_if_unchanged = !self.has_listed(&folder)
            && self.earlier_listings().is_some_and(|earlier| earlier.get(path).is_some());
        if !has_the_same_peers || is_free_if_unchanged || self.require_fixed().is_err() {
            return Ok(None);
        }
        let look_ups = self.listings().count_look_up_in(&folder);
        let most_pages = if look_ups.is_power_of_two() { look_ups } else { 0 };
        match self.list_within(&folder, most_pages).await {
            Err(it) if it.outcome() == Outcome::Unavailable && !it.concerns_one_file() => Err(it),
            listed => Ok(listed.ok().flatten()),
        }
    }
}
