//! Carrying out a `prune` or an `unshare`.

use std::collections::HashSet;
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, Manifest};
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::{Check, FileMarks, Leave};
use countdown_model::{Hash, Refusal, Scope};
use countdown_wire::Home;

use crate::forget::give_up_tree;
use crate::granted::GrantedFiles;
use crate::permits::Permits;
use crate::pruning::Pruning;
use crate::room::could_fit;
use crate::store::Store;
use crate::{Freed, blocking, while_awaited};

/// A mirror that has been asked to delete.
pub(crate) struct Freeing<'a> {
    pub client: &'a Client,
    pub home: &'a Home,
    pub library: &'a Arc<Library>,
    pub permits: &'a Permits,
    pub appointment: &'a Appointment,
    pub granted: GrantedFiles,
}

impl Freeing<'_> {
    /// Asks the publisher only if something may be the last copy.
    pub async fn prune(&self) -> Result<Freed, Refusal> {
        let given = self.permits.given(self.appointment);
        let mut freed = self.prune_with(given, None).await?;
        let may_be_freed = freed.has_withheld && freed.missing_manifests.is_empty();
        if may_be_freed && !matches!(given, Leave::LastCopy | Leave::Everything) {
            let found = self.find_leave().await;
            if ![Leave::None, given].contains(&found) {
                let more = self.prune_with(found, None).await?;
                freed = Freed { bytes: freed.bytes + more.bytes, ..more };
            }
        }
        let Appointment { share, share_id, .. } = self.appointment;
        self.permits.note_missing_manifests(*share_id, &freed.missing_manifests);
        tracing::info!(%share, bytes = freed.bytes, "pruned");
        if freed.has_withheld {
            tracing::warn!(%share, "keeps files that may be the last copy; --last-copy frees them");
        }
        Ok(freed)
    }

    /// For a disk that has no room for both the newest version, whose `manifest` this is, and one that
    /// was pruned, whose files the tree holds on to. False if nothing went.
    pub async fn make_room(&self, manifest: Manifest, is_stored: bool) -> Result<bool, Refusal> {
        let Appointment { share, newest, scope, .. } = self.appointment;
        let leave = match self.permits.given(self.appointment) {
            Leave::LastCopy => Leave::LastCopy,
            Leave::Elsewhere(root) if root == newest.root => Leave::Elsewhere(root),
            _ => self.find_leave().await,
        };
        let (home, library) = (self.home.clone(), self.library.clone());
        let (appointment, wanted) = (self.appointment.clone(), manifest.clone());
        if matches!(leave, Leave::Elsewhere(_))
            && !blocking(move || could_fit(&home, &library, &appointment, &wanted)).await?
        {
            tracing::warn!(%share, "keeps its tree, as the newest version would not fit without it");
            return Ok(false);
        }
        let coming = (!is_stored && leave != Leave::None).then(|| {
            manifest.entries(scope).filter_map(|(_, it)| Some(it.kind.file()?.content())).collect()
        });
        let (freed, root) = (self.prune_with(leave, coming).await?, newest.root);
        let store = Store(self.home).own_names(share);
        Ok(freed.has_deleted || blocking(move || give_up_tree(&store, root, leave)).await?)
    }

    /// Looks for a whole copy of the newest version that the deletion will leave. It never counts on
    /// what another mirror has fetched, as that one may be counting on this.
    async fn find_leave(&self) -> Leave {
        let Appointment { share, publisher, newest, ended, .. } = self.appointment;
        let root = newest.root;
        let (check, leave) = match ended {
            true => (Check::Outside { root }, Leave::Outside(root)),
            false => (Check::Held { root, scope: Scope::everything() }, Leave::Elsewhere(root)),
        };
        let at_publisher = match self.client.check_copy(publisher.as_ref(), share, check).await {
            Ok(Some(_)) if !ended => true,
            Ok(Some(copy)) => self.own(Check::Store).await.is_some_and(|it| it.is_disjoint(&copy)),
            _ => false,
        };
        let is_found =
            at_publisher || (*ended && self.own(Check::Outside { root }).await.is_some());
        if is_found { leave } else { Leave::None }
    }

    async fn own(&self, check: Check) -> Option<FileMarks> {
        let (library, Appointment { share, share_id, .. }) =
            (self.library.clone(), self.appointment.clone());
        while_awaited(move |awaited| library.confirms((&share, share_id), &check, awaited)).await
    }

    async fn prune_with(
        &self,
        leave: Leave,
        coming: Option<HashSet<(u64, Hash)>>,
    ) -> Result<Freed, Refusal> {
        let (Self { client, home, .. }, library) = (self, Arc::clone(self.library));
        let Appointment { share, share_id, scope, target, .. } = self.appointment.clone();
        let (permits, granted) = (self.permits.clone(), self.granted.clone());
        let pruning =
            Pruning { client, home, library, share: (&share, share_id), scope, coming, granted };
        pruning.run(leave, move || permits.offered(share_id, target.version_number)).await
    }
}

/// A mirror is not done, and tries again, while it has withheld anything.
pub(crate) fn require_all_gone(appointment: &Appointment, freed: Freed) -> Result<(), Refusal> {
    let Appointment { share, ended, .. } = appointment;
    let why = match ended {
        _ if !freed.has_withheld => return Ok(()),
        _ if !freed.missing_manifests.is_empty() => "its files may be the last copy of a granted \
            version, whose manifest no serving peer has; `countdown prune` names the capabilities to revoke"
            .into(),
        true => format!(
            "it keeps `mirrors/{share}` in its home, which may now be the last copy; run `countdown \
             unshare {share}` again, with --last-copy if no other is left"
        ),
        false => "it keeps files that may be the last copy of a version that stays; start the \
                  publisher, or prune again with --last-copy"
            .into(),
    };
    Err(Refusal::Unavailable(why))
}
