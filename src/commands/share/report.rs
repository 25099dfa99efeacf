//! Prints the result of a publication.

use anyhow::Result;
use countdown_client::Client;
use countdown_model::query::DeviceView;
use countdown_model::ways::Ways;
use countdown_publishing::Shared;
use indicatif::HumanBytes;
use serde_json::json;

use super::round::proposal;
use super::{Share, changes};
use crate::input::shown;
use crate::output::{Output, counted};
use crate::reach;

impl Share {
    pub(super) async fn report(&self, client: &Client, shared: &Shared, out: Output) -> Result<()> {
        let (name, version) = (&self.name, shared.version);
        if version.files == 0 {
            let folder = shown(&self.folder);
            out.note(format_args!("`{folder}` holds no file; is its disk mounted?"));
        }
        let place = match client.share(name.clone()).await? {
            share if share.newest == version => Some(share.number),
            _ => {
                let kept = client.kept_versions(name.clone()).await?;
                kept.iter().find(|it| it.root == version.root).and_then(|it| Some(it.view?.number))
            }
        };
        let value = json!({
            "share": name,
            "number": place,
            "version": version.root,
            "files": version.files,
            "bytes": version.bytes,
            "hashed_bytes": shared.hashed_bytes,
            "deleted": changes::removed(proposal(shared)).iter().map(|it| it.0.len()).sum::<usize>(),
            "damaged": shared.damaged,
            "left_out": shared.left_out.iter().map(|one| &one.path).collect::<Vec<_>>(),
            "skipped": shared.skipped.iter().map(|one| one.path.to_string_lossy()).collect::<Vec<_>>(),
        });
        let (files, bytes) = (counted(version.files, "file"), HumanBytes(version.bytes));
        // Another owner may have pruned it already.
        let place = place.map_or(String::new(), |place| format!("{place}, "));
        let text =
            format!("shared {name}: {files}, {bytes}, version {place}hash {:.16}", version.root);
        out.result(&value, text)
    }
}

pub(super) async fn warn_if_unreachable(client: &Client, myself: &DeviceView, out: Output) {
    if !reach::answers(client.group(), myself).await {
        out.note("this device is not serving; run `countdown serve` so it can be read");
    } else if reach::outside_ways(client.group(), myself) == Ways::default() {
        out.note("no other machine can reach this device; `countdown status` says why");
    }
}
