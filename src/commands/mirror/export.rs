//! `mirror export`: a mirror's copy as an ordinary folder.

use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_mirror::{Exported, Lost};
use countdown_model::{Hash, Name, Refusal, Scope, escape};
use countdown_publisher::hashing;
use indicatif::HumanBytes;
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::context::Context;
use crate::input::{Paths, shown};
use crate::output::{Output, counted};

#[derive(clap::Args)]
pub struct Export {
    share: Name,
    /// A new or empty folder, or one that the same export has begun
    dest: PathBuf,
    #[command(flatten)]
    paths: Paths,
    /// The version with this whole hash [default: the newest that the mirror has]
    #[arg(long, value_name = "HASH")]
    version: Option<Hash>,
    /// In place of a file that is lost, write the last take of it that the mirror has
    #[arg(long)]
    earlier_takes: bool,
}

impl Export {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { share, dest, paths, version, earlier_takes: takes_earlier } = self;
        let scope = paths.read()?.scope.unwrap_or_else(Scope::everything);
        let (home, name, folder) = (context.home.clone(), share.clone(), dest.clone());
        let progress = hashing(context.out.progress("exporting"));
        let write = move || {
            let (home, share, scope) = (&home, &name, &scope);
            let export = countdown_mirror::Export { home, share, version, scope, takes_earlier };
            export.write(&folder, &progress)
        };
        let exported = spawn_blocking(write).await??;
        let Exported { version, files, bytes, lost, .. } = &exported;
        lost.iter().for_each(|it| note_lost(it, takes_earlier, context.out));
        require_all(&exported, takes_earlier)?;
        let earlier = Vec::from_iter(lost.iter().map(|it| it.path.as_str()));
        let value = json!({
            "share": share, "version": version, "files": files, "bytes": bytes, "earlier_takes": earlier,
        });
        let (files, bytes, dest) = (counted(*files, "file"), HumanBytes(*bytes), shown(&dest));
        context.out.result(&value, format_args!("exported {files}, {bytes}, of {share} to {dest}"))
    }
}

fn note_lost(Lost { path, earlier_take }: &Lost, takes_earlier: bool, out: Output) {
    let path = escape(path.as_str());
    out.note(match earlier_take {
        Some(root) if takes_earlier => {
            format!("`{path}` is the earlier take of version {root:.16}")
        }
        Some(root) => format!("`{path}` is missing; version {root} has an earlier take"),
        None => format!("`{path}` is missing"),
    });
}

fn require_all(Exported { lost, last_whole, .. }: &Exported, takes_earlier: bool) -> Result<()> {
    let takes = lost.iter().filter(|it| it.earlier_take.is_some()).count() as u64;
    let missing = lost.len() as u64 - if takes_earlier { takes } else { 0 };
    if missing == 0 {
        return Ok(());
    }
    let missing = counted(missing, "file");
    let mut why = format!("this mirror has no sound copy of {missing}, and has exported the rest");
    if takes > 0 && !takes_earlier {
        why += &format!("; add --earlier-takes for {}", counted(takes, "earlier take"));
    }
    why += "; if it mirrors only some paths, name them with --path";
    why.extend(last_whole.map(|root| format!("; it last completed --version {root}")));
    bail!(Refusal::Unavailable(why))
}
