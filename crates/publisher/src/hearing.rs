//! Before the first publication in a restored group, hears every owner and full mirror, and has the group
//! take up what the owners published after the backup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use countdown_client::Client;
use countdown_content::Library;
use countdown_mirror::{LastPublished, ask_for_last_work};
use countdown_model::excludes::{Basis, is_mark};
use countdown_model::query::ShareView;
use countdown_model::upkeep::Upkeep;
use countdown_model::{Name, Refusal, Scope};
use tokio::task::block_in_place;

use super::Share;
use super::answers::{Answers, Heard};
use super::since_backup::mark;
use crate::context::Context;

impl Share {
    /// For a share that is yet to be published in its restored group. Ask the group again afterwards.
    pub(super) async fn hear_everyone(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        (share, myself): (&ShareView, &Name),
    ) -> Result<Heard> {
        let _waiting = context.out.waiting("asking the owners and mirrors for later versions");
        let (name, own) = (&self.name, LastPublished::of(&context.home, &self.name));
        let is_asked = |device: &Name| !self.without.contains(device);
        let (mut work, mut endpoints) = (BTreeMap::new(), BTreeMap::new());
        for (peer, at, said) in
            ask_for_last_work(client, name, |it| it != myself && is_asked(it)).await?
        {
            endpoints.insert(peer.clone(), at);
            work.insert(peer, said);
        }
        if is_asked(myself) {
            work.insert(myself.clone(), block_in_place(|| own.tell(library, share.id))?);
        }
        let full = share.appointments.iter().filter(|it| it.1 == Scope::everything());
        let awaited = share.owners.iter().chain(full.map(|it| &it.0));
        require_none_silent(name, awaited.filter(|it| is_asked(it) && !work.contains_key(*it)))?;

        let answers = Answers { share, work };
        let to_take_up = answers.to_take_up()?;
        if !to_take_up.is_empty() {
            self.require_no_unheard_former_owner(&answers, &client.basis(name.clone()).await?)?;
        }
        for (owner, later) in to_take_up {
            let handed_in = match endpoints.get(owner) {
                Some(at) => client.ask_peer(at, name, Upkeep::HandIn).await.map(drop),
                None => own.hand_in(client).await,
            };
            handed_in.map_err(|why| {
                Refusal::Unavailable(format!(
                    "nothing was published, as `{owner}` could not hand in its last version of \
                     `{name}` ({why}); try again, or add --without {owner} to go on without its work"
                ))
            })?;
            context.out.note(format_args!(
                "took up version {} of `{name}`, which `{owner}` published after the backup",
                later.number()
            ));
        }
        let (now, basis, kept) = tokio::try_join!(
            client.share(name.clone()),
            client.basis(name.clone()),
            client.kept_versions(name.clone())
        )?;
        Ok(answers.heard(&now, &basis, &Vec::from_iter(kept.iter().map(|it| it.root))))
    }

    /// A device that has lost its ownership in or since the restore need not answer. But a later version may
    /// have names that it excluded later still, and once that is taken up nothing asks about them.
    fn require_no_unheard_former_owner(
        &self,
        answers: &Answers,
        basis: &Basis,
    ) -> Result<(), Refusal> {
        let settled = Vec::from_iter(answers.work.keys().chain(&self.without).map(mark));
        let mut marks = basis.excludes.iter().flat_map(|it| &it.ignore_texts);
        if self.allow_exposure || !marks.any(|it| is_mark(it) && !settled.contains(it)) {
            return Ok(());
        }
        Err(Refusal::BadInput(format!(
            "nothing was published, as `{}` has versions from after the backup, and a former owner may have \
             left out some of their files since; let that device serve, or name it with --without to go on \
             without what it deleted or excluded. If you cannot tell which it is, add --allow-exposure",
            self.name
        )))
    }
}

fn require_none_silent<'a>(
    share: &Name,
    silent: impl Iterator<Item = &'a Name>,
) -> Result<(), Refusal> {
    let silent = BTreeSet::from_iter(silent);
    if silent.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(silent.iter().map(|it| format!("`{it}`"))).join(", ");
    let options = Vec::from_iter(silent.iter().map(|it| format!("--without {it}"))).join(" ");
    Err(Refusal::Unavailable(format!(
        "nothing was published, as `{share}` may have changed since the backup, and there is no answer \
         from {names}; run `countdown serve` there, with the new `group.json`, or add {options} to go on \
         without what was published, deleted or excluded there"
    )))
}
