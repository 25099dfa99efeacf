//! Asks the group what the record of a copy's folder needs to know.

use std::path::Path;

use countdown_content::RECORD_FOLDER;
use countdown_model::query::CapView;
use countdown_model::{Outcome, Refusal};
use countdown_publishing::{LaterWork, Record};

use crate::{Capability, Client};

impl Capability {
    /// The record that a copy in `folder` should [keep](crate::KeptCopy::recording). An owner's copy
    /// has one. A mere holder cannot publish, so it starts none, and only keeps one current.
    pub async fn base_record(&self, folder: &Path) -> Result<Option<Record>, Refusal> {
        let (terms, records) = (self.terms().await?, folder.join(RECORD_FOLDER));
        let shares = Client::new(self.group().clone()).shares().await?;
        let owned = shares.into_iter().find(|it| it.id == terms.share);
        if owned.is_none() && !records.is_dir() {
            return Ok(None);
        }
        // All the capabilities of a handle have the same share.
        let CapView { holder, share, .. } = self.each()[0].status().await?;
        let number = owned.as_ref().filter(|it| it.newest.root == terms.root).map(|it| it.number);
        let is_earlier = owned.is_some() && number.is_none();
        if !owned.is_some_and(|it| it.owners.contains(&holder))
            && !records.join(share.as_str()).is_dir()
        {
            return Ok(None);
        }
        let group = self.group().roster().group;
        let record = Record::in_folder(folder, &share, group).of_version(number).before_fetching();
        match is_earlier && records.is_dir() {
            true => Ok(Some(record.of_earlier_version(self.number_of_version().await?))),
            false => Ok(Some(record)),
        }
    }

    /// What the folder of `record` has from later versions than this handle's.
    pub(super) async fn later_work(
        &self,
        record: Record,
        overwrites: bool,
    ) -> Result<LaterWork, Refusal> {
        if self.version().is_some() || !overwrites || !record.has_been_shared() {
            return Ok(LaterWork::in_folder_of(record.of_version(self.version())));
        }
        let (root, number) = (self.terms().await?.root, self.number_of_version().await?);
        Ok(LaterWork::since_pinned(record, root, number))
    }

    /// The last number that this handle's version has had. Only an owner is told.
    async fn number_of_version(&self) -> Result<Option<u64>, Refusal> {
        let (root, share) = (self.terms().await?.root, self.each()[0].status().await?.share);
        match Client::new(self.group().clone()).kept_versions(share).await {
            Ok(all) => {
                let views = all.into_iter().filter(|it| it.root == root).filter_map(|it| it.view);
                Ok(views.map(|it| it.number).max())
            }
            Err(refusal) if refusal.outcome() == Outcome::Unavailable => Err(refusal),
            Err(_) => Ok(None),
        }
    }
}
