//! Deletes the files that deliveries have replaced, and the staged files that the sweep has missed.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::{fs, io};

use countdown_client::Client;
use countdown_model::CapId;
use countdown_model::query::CapState;

use crate::area::Area;
use crate::log::Log;
use crate::{hidden, old_areas};

impl Area {
    /// Deletes only those of the `client`'s group. See `old_areas::all_replaced` for `is_restored`. Returns their bytes.
    pub async fn prune(&self, client: &Client, is_restored: bool) -> io::Result<u64> {
        if !self.exists() {
            return Ok(0);
        }
        let group = client.group().roster().group;
        let (mut doomed, mut staged) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for file in hidden::all_replaced_or_staged(&self.top, group, &self.share) {
            match file.file_name().and_then(|it| hidden::stager_of(it.to_str()?)) {
                Some(cap) => staged.entry(cap).or_default().push(file),
                None => doomed.push(file),
            }
        }
        // They may be the only copy of such a version's files.
        let tags = client.tags(self.share.clone()).await.map_err(io::Error::other)?;
        if tags.iter().any(|it| it.mirrors == 0) {
            doomed.clear();
        }
        doomed.extend(self.abandoned(client, staged).await);
        // An earlier release's unconfirmed retake may yet have to make way for one of those.
        if Log::open(&self.dir)?.notes().old_notes().next().is_none() {
            doomed.extend(old_areas::all_replaced(self, group, is_restored));
        }
        let delete = |file| {
            let size = fs::symlink_metadata(&file).map_or(0, |it| it.len());
            fs::remove_file(file).map_or(0, |()| size)
        };
        Ok(doomed.into_iter().map(delete).sum())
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
