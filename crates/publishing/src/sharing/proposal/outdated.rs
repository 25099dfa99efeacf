//! Remembers what a folder's own ignore file has kept out. The group knows only the share's texts.

use std::collections::BTreeSet;

use countdown_content::store::Scan;
use countdown_model::SharePath;
use rustix::fs::FileType;

use super::Comparison;
use crate::Excludes;

impl Comparison<'_> {
    /// The scanned paths that the share lacks, and that an earlier text of the folder lists.
    pub fn review_outdated_texts(&mut self, scan: &Scan) -> BTreeSet<SharePath> {
        let is_new = |path: &SharePath| self.paths.get(path).is_none_or(|it| it.newest.is_none());
        let (texts, text) = (self.head.outdated_texts.take(), &self.publishing.outdated_text);
        let mut texts = texts.filter(|_| !self.publishing.allows_exposure).unwrap_or_default();
        let earlier = Excludes::new("", &[], &texts);
        let listed = scan.items().take_while(|_| !texts.is_empty()).filter(|it| {
            is_new(&it.path) && earlier.hide(&it.path, it.status.kind == FileType::Directory)
        });
        let withheld = listed.map(|it| it.path.clone()).collect();
        if scan.passed_over.iter().any(is_new) && !texts.contains(text) {
            texts.push(text.clone());
        }
        self.head.outdated_texts = Some(texts).filter(|it| !it.is_empty());
        withheld
    }
}
