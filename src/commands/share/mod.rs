//! `share`: parses the options for `countdown-publisher`, and prints what it does.

mod options;
mod report;

use anyhow::Result;
use countdown_content::Places;
use countdown_model::{Refusal, Scope, SharePath};

pub use self::options::Share;
use crate::context::Context;
use crate::input::{require_a_name, with_whole_sequences};
use crate::lifetime::Lifetime;

impl Share {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, library) = (context.client()?, context.library()?);
        let (is_dry_run, out) = (self.dry_run, context.out);
        let (share, context) = (countdown_publisher::Share::from(self), &context.publishing());
        share.check(context)?;
        let only = only(&share).await?;
        if is_dry_run {
            let show = |changes: &[_]| report::print_changes(changes, out);
            return share.dry_run(context, &client, &library, only, show).await;
        } else if !share.watch {
            return share.publish_once(context, &client, &library, only).await;
        }
        let lifetime = Lifetime::begin(&context.home)?.while_member_of(client.group());
        let stopped = async move { lifetime.ended().await };
        share.keep_publishing(context, &client, &library, only, stopped).await
    }
}

async fn only(share: &countdown_publisher::Share) -> Result<Option<Scope>, Refusal> {
    if share.paths.is_empty() {
        return Ok(None);
    }
    share.paths.iter().try_for_each(|path| require_a_name(path))?;
    let places = Places::of(&share.folder);
    let exists = async |path: &SharePath| Ok(places.status(path).is_ok());
    with_whole_sequences(&Scope::parse(&share.paths)?, &Scope::everything(), exists).await.map(Some)
}
