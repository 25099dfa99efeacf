//! What `get` tells its user about the copy.

use anyhow::Result;
use countdown_client::{Kept, KeptCopy, OwnWork, Progress, Updated};
use countdown_content::RECORD_FOLDER;
use countdown_model::words::some_of;
use countdown_model::{Refusal, escape};
use indicatif::HumanBytes;

use crate::output::{Output, counted};

/// Tells what a run did to the destination's files, also if it failed, and fails unless the copy is whole.
pub(super) fn complete(
    updated: Result<Updated, Refusal>,
    copy: &mut KeptCopy,
    has_adopted: bool,
    out: Output,
) -> Result<Updated, Refusal> {
    let (deleted, kept, spared, own_work, failure) = match &updated {
        Ok(done) => (
            done.deleted.clone(),
            done.kept.clone(),
            done.spared.clone(),
            done.own_work.clone(),
            done.shortfall.check().err(),
        ),
        Err(refusal) => {
            let changes = copy.take_changes();
            (changes.deleted, changes.kept, changes.spared, changes.own_work, Some(refusal.clone()))
        }
    };
    note_own_work(&own_work, out);
    let is_shelved = |it: &&Kept| own_work.shelved.contains(it.path.as_str());
    if let Some(first) = kept.iter().find(is_shelved) {
        out.note(format_args!(
            "the share no longer has what you submitted at {}, and no mirror is known to have it, so it is \
             kept, as in `{}`; move it back and submit it if it was lost, or else delete it",
            some_of(&own_work.shelved),
            escape(&first.kept_as)
        ));
    }
    for kept in kept.iter().filter(|it| !is_shelved(it)) {
        let (path, kept_as) = (escape(&kept.path), escape(&kept.kept_as));
        let whose = if kept.may_be_another_shares { "another share's" } else { "your own" };
        out.note(format_args!("`{path}` may have been {whose}, so it is kept as `{kept_as}`"));
    }
    let in_doubt = kept.iter().filter(|it| it.may_be_another_shares).count() as u64;
    let failure = failure.or((in_doubt > 0).then(|| {
        Refusal::BadInput(format!(
            "{} renamed and not deleted, since nothing says which share an earlier release fetched them \
             from; delete those that have left this share, and rename the others back",
            counted(in_doubt, "file")
        ))
    }));
    if let Some(path) = spared.first() {
        out.note(format_args!(
            "{} stayed as before, such as `{}`, which this device serves in another share or a \
             granted version; to give them up, add --replace, or if a mirror has adopted this folder, \
             delete the tag or revoke the grant",
            counted(spared.len() as u64, "file"),
            escape(path)
        ));
    }
    if let Some(refusal) = failure {
        deleted.iter().for_each(|path| out.note(format_args!("deleted `{}`", escape(path))));
        return Err(refusal);
    }
    let updated = updated?;
    let why = |way_out| match has_adopted {
        true => "they are another user's, who must change them".into(),
        false => format!("get is not known to have left them so; {way_out}"),
    };
    if let Some(path) = updated.left.first() {
        let why = why("if it did, run it once with --delete --adopt");
        out.note(format_args!(
            "{} left the share, such as `{}`. They stay, as {why}",
            counted(updated.left.len() as u64, "name"),
            escape(path)
        ));
    }
    if let Some(path) = updated.untouched.first() {
        let why = why("to set them, run it once with --adopt");
        out.note(format_args!(
            "{} had the share's bytes with another time or mode, such as `{}`. Those stay, as {why}",
            counted(updated.untouched.len() as u64, "file"),
            escape(path)
        ));
    }
    for path in &updated.reset {
        out.note(format_args!(
            "`{}` now has the share's executable bit; if the other was your own, run chmod again",
            escape(path)
        ));
    }
    if let Some(why) = &updated.unrecorded {
        out.note(format_args!("{why}; a later --delete or --watch will need --adopt first"));
    }
    if let Some(why) = &updated.base_failure {
        out.note(format_args!(
            "`{RECORD_FOLDER}` in the destination cannot be written: {why}; mend that and run get again before you edit and share this copy"
        ));
    }
    Ok(updated)
}

fn note_own_work(OwnWork { overwritten, brought_back, stranded, .. }: &OwnWork, out: Output) {
    for (paths, what) in [
        (overwritten, "overwrote what was made or changed here"),
        (brought_back, "brought back what was deleted or renamed here"),
        (
            stranded,
            "left what was changed here, though the share has deleted it; delete or rename it",
        ),
    ] {
        if !paths.is_empty() {
            out.note(format_args!("{what}: {}", some_of(paths)));
        }
    }
}

pub(super) fn note_absent(item: &str, out: Output) {
    out.note(format_args!("`{item}` is granted, but is not in this version; any copy of it stays"));
}

pub(super) fn downloading(out: Output) -> impl FnMut(&Progress) {
    let bar = out.progress("downloading");
    move |so_far| {
        bar.set_length(so_far.bytes);
        bar.set_position(so_far.bytes_done);
    }
}

pub(super) fn summary(Updated { progress, deleted, .. }: &Updated) -> String {
    let (files, bytes) = (counted(progress.files, "file"), HumanBytes(progress.bytes));
    let fetched = format!("{files}, {bytes}; fetched {}", HumanBytes(progress.bytes_fetched));
    match deleted.len() as u64 {
        0 => fetched,
        names => format!("{fetched}; deleted {}", counted(names, "name")),
    }
}
