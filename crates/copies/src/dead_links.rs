//! Finds the links of a version that would lead to nothing in a copy of only some of its paths.

use std::collections::{HashMap, HashSet};

use countdown_model::SharePath;

use super::destination::Destination;
use super::shortfall::{Scopes, all_folders};
use crate::Inventory;

impl Destination {
    /// Takes out of `inventory` each link that would lead to nothing because of `scopes`, and gives
    /// it with where it leads.
    pub(super) fn withhold_dead_links(
        &self,
        inventory: &mut Inventory,
        scopes: &Scopes,
    ) -> Vec<(SharePath, String)> {
        if inventory.links.is_empty() {
            return Vec::new();
        }
        let (folders, links) = (all_folders(inventory), std::mem::take(&mut inventory.links));
        let others = HashSet::<&str>::from_iter(
            folders.iter().chain(inventory.paths()).map(SharePath::as_str),
        );
        let new = HashMap::<_, _>::from_iter(links.iter().map(|it| (it.0.as_str(), it.1.target())));
        // A link that an earlier version or another capability has brought is only on the disk.
        let link_at = |path: &str| match new.get(path) {
            Some(target) => Some(target.to_string()),
            None if others.contains(path) => None,
            None => self.shown.join(path).read_link().ok()?.into_os_string().into_string().ok(),
        };
        let (mut live, mut dead) = (Vec::new(), Vec::new());
        for (path, link) in &links {
            match link.followed(path, link_at).filter(|target| self.is_dead(path, target, scopes)) {
                Some(target) => dead.push((path.clone(), target)),
                None => live.push((path.clone(), link.clone())),
            }
        }
        inventory.links = live;
        dead
    }

    fn is_dead(&self, link: &SharePath, target: &str, scopes: &Scopes) -> bool {
        match target.parse() {
            Ok(target) if scopes.cover(&target) => false,
            // Only part of that folder is fetched. If all that was granted has moved there, the link
            // must not take the place of its copy.
            Ok(target) if scopes.asked.reveals(&target) && scopes.held.reveals(&target) => {
                !link.parent().is_some_and(|folder| scopes.cover(&folder))
                    && self.existing_folder(link).is_ok_and(|folder| folder.is_some())
            }
            // Another capability may have brought it.
            _ => !self.shown.join(target).exists(),
        }
    }
}
