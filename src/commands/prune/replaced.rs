//! A prune's work in the folder that this device receives into.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use countdown_client::Client;
use countdown_mirror::{HiddenFile, Reach, Verdict};
use countdown_model::Name;
use countdown_model::query::ShareView;
use indicatif::HumanBytes;

use crate::context::Context;
use crate::input::shown;
use crate::output::{Output, counted};

/// So many files with unpublished bytes are named.
const NAMED: usize = 20;

/// The files that deliveries have replaced.
#[derive(Default)]
pub struct Replaced {
    folder: PathBuf,
    verdict: Verdict,
    /// In bytes.
    pub freed: u64,
}

impl Replaced {
    /// Deletes those that no version which stays has. It needs the records of the versions that go.
    pub async fn delete_unnamed(
        context: &Context,
        client: &Client,
        share: &ShareView,
    ) -> Result<Self> {
        let Some(area) = countdown_receiver::areas(client, &context.home)?.remove(&share.name)
        else {
            return Ok(Self::default());
        };
        let _waiting = context.out.waiting("looking at the replaced files");
        // A restored group has its first share from another group.
        let is_restored = client.origin(0).await?.group != client.group().roster().group;
        let files = area.hidden_files(client, is_restored).await?;
        let library = Arc::new(context.library()?);
        let mut verdict = Verdict::on(files, (client, library), share, Reach::Staying).await?;
        Ok(Self { folder: area.top, freed: verdict.delete_spare().await, verdict })
    }

    /// Deletes those that have another copy. Mirrors count only once they have pruned.
    pub async fn delete_copied(self, client: &Client, share: &Name) -> Self {
        let Self { folder, mut verdict, freed } = self;
        // Without an answer, they stay.
        verdict.count_on_mirrors(client, share).await.ok();
        let mut verdict = verdict.count_on_folder(folder.clone()).await;
        Self { folder, freed: freed + verdict.delete_spare().await, verdict }
    }

    pub fn kept_bytes(&self) -> u64 {
        let Verdict { doubtful, unpublished, .. } = &self.verdict;
        self.verdict.needed().chain(doubtful).chain(unpublished).map(|it| it.status.len()).sum()
    }

    pub fn note_kept(&self, out: Output) {
        let note = |files: Vec<&HiddenFile>, why: &str| {
            if !files.is_empty() {
                let bytes = HumanBytes(files.iter().map(|it| it.status.len()).sum());
                let count = counted(files.len() as u64, "replaced file");
                out.note(format_args!("kept {count} of {bytes}, as {why}"));
            }
        };
        let Verdict { doubtful, unpublished, .. } = &self.verdict;
        note(
            self.verdict.needed().collect(),
            "versions that stay have those bytes, and no mirror has confirmed a copy",
        );
        note(
            doubtful.iter().collect(),
            "they cannot be read, or no serving peer can list a version that stays",
        );
        note(
            unpublished.iter().collect(),
            "no version is known to have had those bytes; rename or delete them yourself",
        );
        for file in unpublished.iter().take(NAMED) {
            out.note(format_args!("`{}` may be unpublished work", shown(&file.place)));
        }
    }
}
