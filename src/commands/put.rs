//! `put`: delivers files under a write capability.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use countdown_client::{Client, Delivered, Edit};
use countdown_model::delivery::{Replace, Spelled, require_short_message};
use countdown_model::words::quoted;
use countdown_model::{CapId, Hash, Refusal, Scope, SharePath};
use indicatif::HumanBytes;
use serde_json::json;

use super::trim::{self, Trim};
use crate::context::Context;
use crate::input::require_a_name;
use crate::output::{Output, counted, number, table};

#[derive(clap::Args)]
pub struct Put {
    /// The write capability, or a share's name
    cap: String,
    /// A file, or a folder whose contents to deliver
    local: PathBuf,
    /// Where that goes in the share. A file keeps its name if P ends in a slash [default: the top]
    #[arg(long, value_name = "P")]
    path: Option<String>,
    /// Replace the file only if its bytes have this BLAKE3 hash. Needs a grant with --overwrite
    #[arg(long = "if", value_name = "HASH", conflicts_with = "replace")]
    if_hash: Option<Hash>,
    /// List what would be sent, and send nothing. The receiver is not asked, so it may yet refuse a name
    #[arg(long)]
    dry_run: bool,
    /// LOCAL is a JSON list of pairs, each a file or folder as bytes, and its path in the share. For Python
    #[arg(long, hide = true, conflicts_with_all = ["path", "dry_run", "trim"])]
    pairs: bool,
    #[command(flatten)]
    manner: Manner,
}

/// The options that apply to a whole folder.
#[derive(Default, clap::Args)]
pub(super) struct Manner {
    /// Return only when every full mirror has the files too
    #[arg(long)]
    wait: bool,
    /// Replace any file, but in a folder that `get` filled only the versions that it fetched. Needs a
    /// grant with --overwrite
    #[arg(long)]
    replace: bool,
    /// Also bring back bytes that later versions have replaced, and replace what a fetched folder has not seen
    #[arg(long, requires = "replace")]
    allow_revert: bool,
    #[command(flatten)]
    take: Take,
}

/// The options that `run` has too.
#[derive(Clone, Default, clap::Args)]
pub(super) struct Take {
    /// Delete the frames of this sequence that the delivery lacks: sh010/beauty.####.exr. Repeat for others
    #[arg(long, value_name = "SEQUENCE")]
    trim: Vec<Trim>,
    /// The frames that a job's folder has shown as input, and that it has left there
    #[arg(skip)]
    pub spared: Vec<SharePath>,
    /// Keep this text with the version
    #[arg(long, short, value_name = "TEXT", value_parser = message, allow_hyphen_values = true)]
    message: Option<String>,
}

pub(super) fn message(text: &str) -> Result<String, Refusal> {
    require_short_message(text).map(|()| text.into())
}

impl Take {
    pub fn trimmed(&self) -> Result<Option<Scope>, Refusal> {
        trim::all_frames(&self.trim, &self.spared)
    }
}

impl From<Take> for Manner {
    fn from(take: Take) -> Self {
        Self { take, ..Self::default() }
    }
}

impl Manner {
    pub fn replace(&self) -> Replace {
        if self.replace { Replace::Any } else { Replace::Own }
    }

    /// These options as they are typed, each after a space.
    pub fn words(&self) -> String {
        let flags = [
            (self.wait, " --wait"),
            (self.replace, " --replace"),
            (self.allow_revert, " --allow-revert"),
        ];
        let flags =
            flags.iter().filter(|(is_given, _)| *is_given).map(|(_, word)| word.to_string());
        // A `put` would delete the spared frames.
        let trims = self
            .take
            .trim
            .iter()
            .filter(|_| self.take.spared.is_empty())
            .map(|it| format!(" --trim {}", quoted(&it.typed)));
        let message = self.take.message.iter().map(|it| format!(" --message {}", quoted(it)));
        flags.chain(trims).chain(message).collect()
    }
}

impl Put {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (to, replace, client) = (self.target()?, self.replace()?, context.client()?);
        let sources =
            if self.pairs { self.pairs()? } else { vec![(self.local.clone(), to.clone())] };
        let fits = |scope: &Scope| sources.iter().all(|it| scope.reveals(it.1.path()));
        let cap = context.naming(&client).writer(&self.cap, fits).await?;
        if self.dry_run {
            let trim = self.manner.take.trimmed()?;
            let options = countdown_client::Put {
                replace,
                may_revert: self.manner.allow_revert,
                trim: trim.as_ref(),
                ..<_>::default()
            };
            let changes = client.plan_put(cap, &self.local, to, options).await?;
            if trim.is_some() {
                context.out.note("only the receiver knows which frames --trim would delete");
            }
            return print_edits(&Edit::all(&changes), context.out);
        }
        let delivered = send(&client, cap, sources, replace, &self.manner, context.out).await?;
        context.out.result(&delivered, describe(&delivered))
    }

    fn pairs(&self) -> Result<Vec<(PathBuf, Spelled)>> {
        let pairs: Vec<(Vec<u8>, String)> = serde_json::from_slice(&std::fs::read(&self.local)?)?;
        let source = |(local, to): (_, String)| {
            let local = PathBuf::from(OsString::from_vec(local));
            self.require_a_file_for_hash(&local)?;
            Ok((local, to.parse()?))
        };
        pairs.into_iter().map(source).collect()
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
        self.require_a_file_for_hash(&self.local)?;
        Ok(self.if_hash.map_or(self.manner.replace(), Replace::If))
    }

    fn require_a_file_for_hash(&self, local: &Path) -> Result<(), Refusal> {
        if self.if_hash.is_some() && local.is_dir() {
            return Err(Refusal::BadInput("--if has one file's hash; put that file alone".into()));
        }
        Ok(())
    }
}

/// [`Client::put`], with its progress shown and the frames that it leaves named.
pub(super) async fn send(
    client: &Client,
    cap: CapId,
    sources: Vec<(PathBuf, Spelled)>,
    replace: Replace,
    Manner { wait, allow_revert, take, .. }: &Manner,
    out: Output,
) -> Result<Delivered, Refusal> {
    sources
        .iter()
        .try_for_each(|(local, to)| trim::require_delivered(&take.trim, local, to.path()))?;
    let trim = take.trimmed()?;
    let bar = out.progress("putting");
    let progress = |more, all| if all > 0 { bar.set_length(all) } else { bar.inc(more) };
    let options = countdown_client::Put {
        replace,
        may_revert: *allow_revert,
        message: take.message.as_deref().unwrap_or_default(),
        trim: trim.as_ref(),
        name: None,
        waits_for_mirrors: *wait,
        progress: Some(&progress),
    };
    let delivered = client.put_all(cap, sources, options).await?;
    if let Some(note) = trim::describe_left(&delivered.left) {
        out.note(note);
    }
    Ok(delivered)
}

/// The result of `--dry-run`.
pub(super) fn print_edits(edits: &[Edit], out: Output) -> Result<()> {
    let row = |edit: &Edit| match edit {
        Edit::Add { path, bytes } => {
            vec!["add".into(), format!("{path}"), HumanBytes(*bytes).to_string()]
        }
        Edit::Change { path, bytes } => {
            vec!["change".into(), format!("{path}"), HumanBytes(*bytes).to_string()]
        }
        Edit::Rename { from, path } => vec!["rename".into(), format!("{from} -> {path}")],
        Edit::Delete { path } => vec!["delete".into(), format!("{path}")],
        Edit::DeleteFolder { path } => vec!["delete".into(), format!("{path}/")],
        Edit::MakeFolder { path } => vec!["add".into(), format!("{path}/")],
    };
    out.lines(&json!({"changes": edits}), table(&[], edits.iter().map(row)))
}

pub(super) fn describe(delivered: &Delivered) -> String {
    let Delivered { files, bytes, unchanged, deleted, unsent, .. } = *delivered;
    let mut text = format!("put {}, {}", counted(files, "file"), HumanBytes(bytes));
    if unchanged > 0 {
        text += &format!(" ({} already there)", number(unchanged));
    }
    if deleted > 0 {
        text += &format!(", and deleted {}", counted(deleted, "frame"));
    }
    if unsent > 0 {
        text += &format!("; did not send {} that you have not changed", counted(unsent, "file"));
    }
    text
}
