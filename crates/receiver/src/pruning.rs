//! Finds the files that a prune may take: those that deliveries have replaced, and the staged ones that the sweep has left.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::PathBuf;

use countdown_client::Client;
use countdown_mirror::{HiddenFile, Past};
use countdown_model::CapId;
use countdown_model::query::CapState;

use crate::area::Area;
use crate::log::Log;
use crate::{hidden, old_areas};

impl Area {
    /// Only those of the `client`'s group. See `old_areas::all_replaced` for `is_restored`.
    pub async fn hidden_files(
        &self,
        client: &Client,
        is_restored: bool,
    ) -> io::Result<Vec<HiddenFile>> {
        if !self.exists() {
            return Ok(Vec::new());
        }
        let group = client.group().roster().group;
        let (mut found, mut staged) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for file in hidden::all_replaced_or_staged(&self.top, group, &self.share) {
            match file.file_name().and_then(|it| hidden::stager_of(it.to_str()?)) {
                Some(cap) => staged.entry(cap).or_default().push(file),
                None => found.extend(hidden::look_at_replaced(file)),
            }
        }
        let abandoned = self.abandoned(client, staged).await;
        found.extend(abandoned.into_iter().filter_map(|it| hidden::look_at(it, Past::Staged)));
        // An earlier release's unconfirmed retake may yet have to make way for one of those.
        if Log::open(&self.dir)?.notes().old_notes().next().is_none() {
            let old = old_areas::all_replaced(self, group, is_restored).into_iter();
            found.extend(old.filter_map(|it| hidden::look_at(it, Past::Replaced)));
        }
        Ok(found)
    }

    /// Those of the `staged` files that no version can get. The sweep misses them once their folder has moved.
    async fn abandoned(
        &self,
        client: &Client,
        staged: BTreeMap<CapId, Vec<PathBuf>>,
    ) -> Vec<PathBuf> {
        let mut revoked = Vec::new();
        for (cap, files) in staged {
            let view = client.show(cap).await;
            if view.is_ok_and(|it| it.state == CapState::Revoked && it.share == self.share) {
                revoked.push((cap, files));
            }
        }
        // The logs are read last, so that they have every commit from before those revocations.
        let areas = self.others().chain([self.clone()]);
        let awaited = HashSet::<_>::from_iter(areas.flat_map(|it| it.awaited_caps()));
        revoked.into_iter().filter(|it| !awaited.contains(&it.0)).flat_map(|it| it.1).collect()
    }
}
