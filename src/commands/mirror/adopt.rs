//! `mirror adopt`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_mirror::Replicator;
use countdown_model::{Name, Refusal};
use countdown_publisher::hashing;
use serde_json::json;

use crate::context::Context;
use crate::input::shown;
use crate::output::{counted, number};

pub async fn adopt(
    context: &Context,
    share: Name,
    folder: PathBuf,
    is_in_place: bool,
) -> Result<()> {
    if !folder.is_dir() {
        bail!(Refusal::BadInput(format!("`{}` is not a folder", shown(&folder))));
    }
    let client = context.client()?;
    let replicator = Replicator::new(client, Arc::new(context.library()?), context.home.clone());
    let progress = hashing(context.out.progress("hashing"));
    match replicator.adopt(&share, folder.canonicalize()?, is_in_place, progress).await? {
        Some(found) => {
            let (held, missing) = (counted(found.held, "file"), number(found.missing));
            context.out.result(&found, format_args!("{held} held; `serve` fetches {missing} more"))
        }
        None => context.out.result(
            &json!({"held": null, "missing": null}),
            format_args!("the folder will be used at the owner's next `mirror add {share}`"),
        ),
    }
}
