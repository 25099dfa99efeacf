//! Prints what a publication does.

use anyhow::Result;
use countdown_client::Client;
use countdown_model::query::DeviceView;
use countdown_model::ways::Ways;
use countdown_publisher::{Audience, Share, count_deleted};
use countdown_publishing::{Change, Shared};
use countdown_wire::async_trait;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;

use crate::input::shown;
use crate::output::{Output, counted, table};
use crate::reach;

/// The result of `--dry-run`.
pub fn print_changes(changes: &[Change], out: Output) -> Result<()> {
    let verb = |change: &Change| match change {
        it if it.is_a_deletion() => "delete",
        it if it.is_an_addition() => "add",
        _ => "change",
    };
    let changes = changes.iter().filter(|it| !it.path.is_root());
    let values = changes.clone().map(|it| json!({"change": verb(it), "path": it.path}));
    let rows = changes.map(|it| vec![verb(it).into(), it.path.to_string()]);
    out.lines(&json!({"changes": Vec::from_iter(values)}), table(&[], rows))
}

#[async_trait]
impl Audience for Output {
    fn tell(&self, note: String) {
        self.note(note);
    }

    fn progress(&self, verb: &'static str) -> ProgressBar {
        Output::progress(*self, verb)
    }

    fn waiting(&self, what: &'static str) -> ProgressBar {
        Output::waiting(*self, what)
    }

    async fn warn_if_unreachable(&self, client: &Client, myself: &DeviceView) {
        if !reach::answers(client.group(), myself).await {
            self.note("this device is not serving; run `countdown serve` so it can be read");
        } else if reach::outside_ways(client.group(), myself) == Ways::default() {
            self.note("no other machine can reach this device; `countdown status` says why");
        }
    }

    async fn report(&self, client: &Client, share: &Share, shared: &Shared) -> Result<()> {
        let (name, version) = (&share.name, shared.version);
        if version.files == 0 {
            let folder = shown(&share.folder);
            self.note(format_args!("`{folder}` holds no file; is its disk mounted?"));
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
            "deleted": count_deleted(shared),
            "damaged": shared.damaged,
            "left_out": shared.left_out.iter().map(|one| &one.path).collect::<Vec<_>>(),
            "skipped": shared.skipped.iter().map(|one| one.path.to_string_lossy()).collect::<Vec<_>>(),
        });
        let (files, bytes) = (counted(version.files, "file"), HumanBytes(version.bytes));
        // Another owner may have pruned it already.
        let place = place.map_or(String::new(), |place| format!("{place}, "));
        let text =
            format!("shared {name}: {files}, {bytes}, version {place}hash {:.16}", version.root);
        self.result(&value, text)
    }

    fn exit(&self, outcome: Result<()>) -> ! {
        Output::exit(*self, outcome, false)
    }
}
