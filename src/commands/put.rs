//! `put`: delivers files under a write capability.

use std::path::{Path, PathBuf};

use anyhow::Result;
use countdown_client::{Client, Delivered};
use countdown_model::delivery::{Replace, Spelled};
use countdown_model::{CapId, Hash, Refusal};
use indicatif::HumanBytes;

use crate::context::Context;
use crate::input::require_a_name;
use crate::output::{Output, counted, number};

#[derive(clap::Args)]
pub struct Put {
    /// The write capability
    cap: String,
    /// A file, or a folder whose contents to deliver
    local: PathBuf,
    /// Where that goes in the share. A file keeps its name if P ends in a slash [default: the top]
    #[arg(long, value_name = "P")]
    path: Option<String>,
    /// Replace the file only if its bytes have this BLAKE3 hash. Needs a grant with --overwrite
    #[arg(long = "if", value_name = "HASH", conflicts_with = "replace")]
    if_hash: Option<Hash>,
    #[command(flatten)]
    manner: Manner,
}

/// The options that apply to a whole folder.
#[derive(Default, clap::Args)]
pub(super) struct Manner {
    /// Return only when every full mirror has the files too
    #[arg(long)]
    wait: bool,
    /// Replace any file. Needs a grant with --overwrite
    #[arg(long)]
    replace: bool,
}

impl Manner {
    pub fn options(&self) -> countdown_client::Put<'_> {
        let replace = if self.replace { Replace::Any } else { Replace::Own };
        countdown_client::Put { replace, waits_for_mirrors: self.wait, ..Default::default() }
    }

    /// These options as they are typed, each after a space.
    pub fn words(&self) -> String {
        let all = [(self.wait, " --wait"), (self.replace, " --replace")];
        all.iter().filter(|(is_given, _)| *is_given).map(|(_, word)| *word).collect()
    }
}

impl Put {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (to, replace, client) = (self.target()?, self.replace()?, context.client()?);
        let cap = client.resolve(&self.cap).await?;
        let options = countdown_client::Put { replace, ..self.manner.options() };
        let delivered = send(&client, cap, (&self.local, &to), options, context.out).await?;
        context.out.result(&delivered, describe(&delivered))
    }

    fn target(&self) -> Result<Spelled, Refusal> {
        let Some(path) = &self.path else { return Ok(Spelled::default()) };
        require_a_name(path)?;
        let name = self.local.file_name().filter(|_| path.ends_with('/') && self.local.is_file());
        let Some(name) = name else { return path.parse() };
        let unnamed =
            || Refusal::BadInput("the file's name is not valid UTF-8; name it in --path".into());
        format!("{path}{}", name.to_str().ok_or_else(unnamed)?).parse()
    }

    fn replace(&self) -> Result<Replace, Refusal> {
        match self.if_hash {
            Some(_) if self.local.is_dir() => {
                Err(Refusal::BadInput("--if has one file's hash; put that file alone".into()))
            }
            Some(hash) => Ok(Replace::If(hash)),
            None => Ok(self.manner.options().replace),
        }
    }
}

/// [`Client::put`], with its progress shown.
pub(super) async fn send(
    client: &Client,
    cap: CapId,
    (local, to): (&Path, impl Into<Spelled>),
    options: countdown_client::Put<'_>,
    out: Output,
) -> Result<Delivered, Refusal> {
    let bar = out.progress("putting");
    let progress = |more, all| if all > 0 { bar.set_length(all) } else { bar.inc(more) };
    let options = countdown_client::Put { progress: Some(&progress), ..options };
    client.put(cap, local, to, options).await
}

pub(super) fn describe(&Delivered { files, bytes, unchanged, .. }: &Delivered) -> String {
    let all = format!("put {}, {}", counted(files, "file"), HumanBytes(bytes));
    if unchanged == 0 { all } else { format!("{all} ({} already there)", number(unchanged)) }
}
