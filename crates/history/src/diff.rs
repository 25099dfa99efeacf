//! One page of the difference between two versions.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use countdown_content::{Difference, Kind, Next, map_on_all_cores};
use countdown_model::history::{Change, Credit, DiffPage, Found, Previous, VersionName, cover};
use countdown_model::{Refusal, SharePath};

use crate::credit::{deliveries_of, makers};
use crate::view::{Bounds, PAGE_BYTES, View};

/// A page looks for its writers in so many of the versions that may have changed its paths.
const MOST_COMPARED: usize = 1_024;
const AT_ONCE: usize = 128;

/// The paths whose writers are sought, and the folders above them.
struct Sought {
    paths: HashSet<SharePath>,
    above: HashSet<String>,
}

impl View {
    /// Refused as not here if this device lacks either manifest.
    pub async fn diff(
        &self,
        (from, to): (VersionName, VersionName),
        after: Option<SharePath>,
    ) -> Result<DiffPage, Refusal> {
        let choose = |name| self.client.choose_for(self.asker, self.share.0.clone(), name);
        let (from, to) = tokio::try_join!(choose(from), choose(to))?;
        let list = move |own: &Self| {
            let pair = own.pair(Previous::Root(from.root), to.root)?;
            let (after, files_in_folder) = (after.as_ref(), u64::MAX);
            own.changes(&pair, Bounds { after, bytes: PAGE_BYTES, files_in_folder }).ok()
        };
        let (changes, has_more) = self.on_disk(list).await.ok_or(Refusal::NotHere)?;
        let credits = self.credits(&changes, from.number + 1..to.number + 1).await?;
        let credited = |change: Change| {
            let credit = credits.get(&change.path).cloned();
            (change, credit)
        };
        Ok(DiffPage { from, to, changes: changes.into_iter().map(credited).collect(), has_more })
    }

    /// Goes back through the versions with these `numbers`. It stops at one that it cannot compare, as
    /// that may have been the last to change any path.
    async fn credits(
        &self,
        changes: &[Change],
        mut numbers: std::ops::Range<u64>,
    ) -> Result<HashMap<SharePath, Credit>, Refusal> {
        let mut credits = HashMap::new();
        let sought = Arc::new(Sought::new(changes.iter().map(|it| it.path.clone()).collect()));
        for _ in 0..MOST_COMPARED / AT_ONCE {
            let open = changes.iter().map(|it| &it.path).filter(|it| !credits.contains_key(*it));
            let (paths, sought) = (cover(open.cloned()), sought.clone());
            if paths.is_empty() || numbers.is_empty() {
                break;
            }
            let found = self.search(&paths, numbers.clone(), AT_ONCE).await?;
            numbers.end = found.next.unwrap_or(0);
            let compare = move |own: &Self| {
                map_on_all_cores(found.rows, |version| own.changed_in(&version, &sought))
            };
            for changed in self.on_disk(compare).await {
                let Some(changed) = changed else { return Ok(credits) };
                for (path, credit) in changed {
                    credits.entry(path).or_insert(credit);
                }
            }
        }
        Ok(credits)
    }

    /// `None` if this device cannot tell.
    fn changed_in(&self, version: &Found, sought: &Sought) -> Option<Vec<(SharePath, Credit)>> {
        let (pair, mut changed) = (self.pair(version.previous, version.root)?, Vec::new());
        let visit = |Difference { path, from, to, .. }: Difference| {
            let next = if sought.above.contains(path.as_str()) { Next::Enter } else { Next::Skip };
            if sought.paths.contains(&path) && !Kind::are_same(from.as_ref(), to.as_ref()) {
                let by = makers(version, &deliveries_of(version, &path));
                changed.push((path, Credit { number: version.number, by }));
            }
            next
        };
        pair.to.differences_from(pair.from.as_ref(), visit).ok()?;
        Some(changed)
    }
}

impl Sought {
    fn new(paths: HashSet<SharePath>) -> Self {
        let above = paths.iter().flat_map(|path| path.lineage().filter(|it| *it != path.as_str()));
        let above = HashSet::<_>::from_iter(above).into_iter().map(String::from).collect();
        Self { paths, above }
    }
}
