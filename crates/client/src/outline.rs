//! Lets a reader that stays in one version read on when peers have dropped that version.
//!
//! A listing gives the hash of each file in it, and a digest of all that is below each folder. What
//! has the same in the newest version can be read there. See `journal/outlasting-a-version.md`.

use std::collections::VecDeque;

use countdown_model::{Refusal, SharePath};

use crate::{Capability, Listed};

/// The most folders that are listed unasked.
const MAX_FOLDERS: usize = 256;

/// Bounds the units that go to listings which nobody may need.
pub(crate) trait Purse {
    /// False if no unit is left.
    fn take(&self) -> bool;
    fn give_back(&self);
}

impl Capability {
    /// Lists this version's folders from the top down, once a later version makes it fit for pruning.
    /// What cannot be listed or paid for is tried again at each further version.
    pub(crate) async fn outline(self, purse: impl Purse) {
        let (mut queue, mut room) = (VecDeque::from([SharePath::root()]), MAX_FOLDERS - 1);
        let mut newest = self.clone();
        while !queue.is_empty()
            && let Ok(newer) = newest.newer().await
        {
            newest = newer;
            while let Some(folder) = queue.front().filter(|_| purse.take()).cloned() {
                let before = self.listings().paid().pages;
                let listed = self.list_within(&folder, 1).await;
                if self.listings().paid().pages == before {
                    purse.give_back();
                }
                match listed {
                    Ok(Some((Listed::Folder { entries, .. }, _))) => {
                        for entry in entries.iter().filter(|it| it.kind.is_folder()).take(room) {
                            queue.extend(folder.join(&entry.name));
                            room -= 1;
                        }
                    }
                    Ok(_) | Err(Refusal::Pruned(_)) => {}
                    Err(_) => break,
                }
                queue.pop_front();
            }
        }
    }
}
