//! The parts of a mirror that all its reads share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use countdown_content::{Source, Unserved, Wait};
use countdown_host::Patience;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal};

use crate::ahead::Ahead;
use crate::appointments::{Appointments, Duty};
use crate::fetches::{Fetches, Sources, Subject};
use crate::readers::{Reader, Readers};

/// A read that waited much longer for the library would be told that its fetch goes on, and would stay.
static LIBRARY: Patience = Patience::new(Duration::from_secs(1));

pub struct Mirror {
    pub own: Arc<dyn Source>,
    pub appointments: Appointments,
    pub fetches: Arc<Fetches>,
    pub ahead: Arc<Ahead>,
    pub readers: Readers,
    pub answered: AtomicU64,
    pub misses: AtomicU64,
    pub refused: AtomicU64,
}

impl Mirror {
    /// Whether this device has published the version since it last read its appointments, and so no
    /// longer serves `operation` on demand. Only its own library can prompt that question.
    pub async fn has_taken_over(&self, terms: &Terms, operation: &Operation) -> bool {
        let (own, asked) = (self.own.clone(), (terms.clone(), operation.clone()));
        let ask = move |wait| own.answer(&asked.0, &asked.1, wait, &mut Vec::new());
        let answered = match ask(Wait::No) {
            Err(Unserved::WouldBlock) => LIBRARY.run(move || Ok(ask(Wait::Yes))).await.ok(),
            answered => Some(answered),
        };
        let duty = |path| self.appointments.duty(terms.share, path);
        answered.is_some_and(|it| it != Err(Refusal::NotHere.into()))
            && self.appointments.refresh(&self.fetches).await.is_ok()
            && operation.path().and_then(duty) != Some(Duty::OnDemand)
    }

    pub fn read_ahead(
        self: &Arc<Self>,
        cap: CapId,
        terms: &Terms,
        operation: &Operation,
        reader: Arc<Reader>,
    ) {
        // A full copy is on its way already, and another mirror makes its own guesses.
        let is_on_demand = |mirror: &Self, share, path: &_| {
            mirror.appointments.duty(share, path) == Some(Duty::OnDemand)
        };
        if !terms.for_mirror
            && let Some(guess) = reader.guess(operation)
            && let Some(subject) = self.subject(cap, terms, operation)
            && is_on_demand(self, terms.share, &subject.path)
        {
            let (mirror, share, scope) = (self.clone(), terms.share, terms.scope.clone());
            let is_wanted =
                move |path: &_| scope.covers(path) && is_on_demand(&mirror, share, path);
            self.ahead.start(guess, subject, reader, is_wanted);
        }
    }

    pub fn subject(&self, cap: CapId, terms: &Terms, operation: &Operation) -> Option<Subject> {
        Some(Subject {
            fetcher: self.appointments.fetcher(terms.share)?,
            reader: cap,
            version: (terms.share, terms.root),
            path: operation.path()?.clone(),
            sources: if terms.for_mirror { Sources::Upstream } else { Sources::Any },
        })
    }
}
