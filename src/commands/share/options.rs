//! The options of `share`.

use std::path::PathBuf;

use anyhow::Result;
use countdown_model::Name;

const ANSWERS: &str = "Answers, for when `share` asks";

const EXAMPLES: &str = "\
Examples:
  countdown share /mnt/show --name show                        publish what has changed
  countdown share /mnt/show --name show --watch                and keep doing so
  countdown share /scratch --name show --path sh010 --wait     add a job's frames

If a change may be a slip, `share` names it and its answer, and exits with 2.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Share {
    /// The folder. It is read in place, and only `.countdown` in it is written
    folder: PathBuf,
    /// The share to make, or to publish the folder's changes to
    #[arg(long, value_name = "SHARE")]
    name: Name,
    /// Publish only this file, folder or frame range. May be repeated
    #[arg(long = "path", value_name = "P")]
    paths: Vec<String>,
    /// Succeed only once the mirrors have the files. Use it before you delete the folder
    #[arg(long)]
    wait: bool,
    /// Keep running, and publish each file once it is finished
    #[arg(long, conflicts_with = "wait")]
    watch: bool,
    /// List what would change in the share, and publish nothing
    #[arg(long, conflicts_with_all = ["wait", "watch"])]
    pub(super) dry_run: bool,
    /// Keep what matches out of the share, for every owner. May be repeated
    #[arg(long = "exclude", value_name = "GLOB", value_parser = pattern)]
    excludes: Vec<String>,
    /// End an exclude, and publish what it kept out. May be repeated
    #[arg(long = "unexclude", value_name = "GLOB")]
    unexcludes: Vec<String>,
    /// On NFS and the like, take a file as finished once it has not changed for this long [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(..=86_400))]
    settle: Option<u64>,
    /// The files that are gone from this folder are to go from the share too
    #[arg(long, conflicts_with = "keep_deleted", help_heading = ANSWERS)]
    delete: bool,
    /// They are to stay in the share, as when a scratch folder is emptied for its next task
    #[arg(long, conflicts_with = "delete_unseen", help_heading = ANSWERS)]
    keep_deleted: bool,
    /// Also delete the share's files that came from other folders, or were kept. Limit it with --path
    #[arg(long, help_heading = ANSWERS)]
    delete_unseen: bool,
    /// Publish this folder's files even where that undoes later changes. Limit it with --path
    #[arg(long, help_heading = ANSWERS)]
    allow_revert: bool,
    /// Publish although a disk in the folder has gone, or over half of the share would
    #[arg(long, help_heading = ANSWERS)]
    allow_shrink: bool,
    /// Publish files that were kept out before, or may have been
    #[arg(long, help_heading = ANSWERS)]
    allow_exposure: bool,
    /// Publish although no mirror takes the version, or one still has the copy that was unshared
    #[arg(long, help_heading = ANSWERS)]
    allow_unmirrored: bool,
    /// Publish the rest if some files cannot be read or shared. The share keeps what it has there
    #[arg(long, help_heading = ANSWERS)]
    skip_unshareable: bool,
    /// After a restore, go on without this device and what only it knows. May be repeated
    #[arg(long, value_name = "DEVICE", help_heading = ANSWERS)]
    without: Vec<Name>,
}

impl From<Share> for countdown_publisher::Share {
    fn from(typed: Share) -> Self {
        Self {
            folder: typed.folder,
            name: typed.name,
            paths: typed.paths,
            wait: typed.wait,
            watch: typed.watch,
            excludes: typed.excludes,
            unexcludes: typed.unexcludes,
            settle: typed.settle,
            delete: typed.delete,
            keep_deleted: typed.keep_deleted,
            delete_unseen: typed.delete_unseen,
            allow_revert: typed.allow_revert,
            allow_shrink: typed.allow_shrink,
            allow_exposure: typed.allow_exposure,
            allow_unmirrored: typed.allow_unmirrored,
            skip_unshareable: typed.skip_unshareable,
            without: typed.without,
            is_delivery: false,
        }
    }
}

/// Checks the value of `--exclude`.
fn pattern(text: &str) -> Result<String, &'static str> {
    match text {
        _ if text.trim().is_empty() => Err("it is empty; to end an exclude, use --unexclude GLOB"),
        _ if text.contains(['\r', '\n']) => {
            Err("it has several lines; give each its own --exclude")
        }
        _ if text.starts_with('#') => Err(r"that is a comment; write `\#` for a name's first `#`"),
        _ if text.contains("//")
            || text.trim_start_matches('!').split('/').any(|part| matches!(part, "." | "..")) =>
        {
            Err("it can match nothing; write a path as `/a/b`, from the top of the shared folder")
        }
        _ => Ok(text.into()),
    }
}
