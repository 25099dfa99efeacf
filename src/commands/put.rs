//! `put`: delivers files under a write capability.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use countdown_client::{Client, Delivered};
use countdown_model::delivery::Replace;
use countdown_model::query::CapState;
use countdown_model::{CapId, Hash, Refusal, SharePath};
use indicatif::HumanBytes;

use crate::context::Context;
use crate::input::{require_a_name, shown};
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
    /// Return only when every mirror has the files too
    #[arg(long)]
    wait: bool,
    /// Replace the file only if its bytes have this BLAKE3 hash. Needs a grant with --overwrite
    #[arg(long = "if", value_name = "HASH", conflicts_with = "replace")]
    if_hash: Option<Hash>,
    /// Replace any file. Needs a grant with --overwrite
    #[arg(long)]
    replace: bool,
}

impl Put {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (to, replace, client) = (self.target()?, self.replace()?, context.client()?);
        let cap = client.resolve(&self.cap).await?;
        let options =
            countdown_client::Put { replace, waits_for_mirrors: self.wait, progress: None };
        let delivered = send(&client, cap, (&self.local, &to), options, context.out).await?;
        context.out.result(&delivered, describe(delivered))
    }

    fn target(&self) -> Result<SharePath, Refusal> {
        let Some(path) = &self.path else { return Ok(SharePath::root()) };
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
            None => Ok(if self.replace { Replace::Any } else { Replace::Own }),
        }
    }
}

/// The folder in which a job leaves its output. What is still there at the drop is kept, and named.
pub struct Outbox {
    client: Client,
    cap: CapId,
    folder: PathBuf,
    out: Output,
}

impl Outbox {
    /// Fails unless `cap` can write, so that no job runs in vain.
    pub async fn new(context: &Context, cap: &str) -> Result<Self> {
        let client = context.client()?;
        let cap = client.resolve(cap).await?;
        client.writable(cap).await?;
        match client.show(cap).await?.state {
            CapState::Live => {}
            CapState::Exhausted => Err(Refusal::Exhausted)?,
            CapState::Revoked => Err(Refusal::Revoked)?,
        }
        let folder = tempfile::Builder::new().prefix("countdown-output-").tempdir();
        let folder = folder.context("cannot make a temporary folder; set TMPDIR")?.keep();
        Ok(Self { client, cap, folder, out: context.out })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub async fn deliver(&self) -> Result<()> {
        let (all, options) = ((self.folder(), &SharePath::root()), Default::default());
        let delivered = send(&self.client, self.cap, all, options, self.out).await;
        self.out.note(describe(delivered.context("the output was not delivered")?));
        fs::remove_dir_all(&self.folder).ok();
        Ok(())
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        if fs::remove_dir(&self.folder).is_err() && self.folder.exists() {
            self.out.note(format_args!("the output is kept in `{}`", shown(&self.folder)));
        }
    }
}

/// [`Client::put`], with its progress shown.
async fn send(
    client: &Client,
    cap: CapId,
    (local, to): (&Path, &SharePath),
    options: countdown_client::Put<'_>,
    out: Output,
) -> Result<Delivered, Refusal> {
    let bar = out.progress("putting");
    let progress = |more, all| if all > 0 { bar.set_length(all) } else { bar.inc(more) };
    let options = countdown_client::Put { progress: Some(&progress), ..options };
    client.put(cap, local, to, options).await
}

fn describe(Delivered { files, bytes, unchanged }: Delivered) -> String {
    let all = format!("put {}, {}", counted(files, "file"), HumanBytes(bytes));
    if unchanged == 0 { all } else { format!("{all} ({} already there)", number(unchanged)) }
}
