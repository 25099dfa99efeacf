//! A new process's first routes, by way of a peer at its own site.
//!
//! Distant grantors are three long round trips away: TCP, TLS and the question. A peer is connected
//! already, and needs one. It is not trusted, so the grantor signs the answer, and the process asks the
//! grantors itself meanwhile. See `journal/routes-through-a-neighbour.md`.

use std::time::Duration;

use countdown_model::distance::SITE;
use countdown_model::group::{Errand, Roster};
use countdown_model::query::{Mirror, Role, Routes};
use countdown_model::read::ToPeer;
use countdown_model::{CapId, DeviceId, GroupId, Position};
use serde::{Deserialize, Serialize};

use super::Group;
use crate::{Identity, Signature, decode};

#[derive(Serialize, Deserialize)]
struct SignedRoutes {
    grantor: DeviceId,
    /// The grantor had applied this much.
    position: Position,
    routes: Vec<u8>,
    signature: Signature,
}

/// What a peer passes on to the reader of `errand`.
pub fn sign_routes(
    grantor: &Identity,
    (group, position): (GroupId, Position),
    errand: Errand,
    routes: &Routes,
) -> Vec<u8> {
    let routes = encode(routes);
    let signature = grantor.sign(&statement(group, position, errand, &routes));
    encode(&SignedRoutes { grantor: grantor.device(), position, routes, signature })
}

/// `None` unless a member of `roster` has signed them for `errand`, having applied `seen`.
fn open_routes(signed: &[u8], roster: &Roster, seen: Position, errand: Errand) -> Option<Routes> {
    let (SignedRoutes { grantor, position, routes, signature }, _) = decode(signed).ok()?;
    let is_sound = position >= seen
        && roster.members.iter().any(|member| member.device == grantor)
        && signature.is_by(grantor, &statement(roster.group, position, errand, &routes));
    is_sound.then(|| decode(&routes).ok())?.map(|(routes, _)| routes)
}

fn statement(group: GroupId, position: Position, errand: Errand, routes: &[u8]) -> Vec<u8> {
    encode(&("countdown routes for a reader", group, position, errand, routes))
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

impl Group {
    /// The routes of `cap`, through the peer that an earlier process has noted. `None` if that fails, or
    /// would be no quicker than a question of its own.
    pub async fn routes_through_neighbour(&self, cap: CapId, will_read: bool) -> Option<Routes> {
        let is_first_use = self.0.work.get().is_none();
        (is_first_use && self.is_far()).then_some(())?;
        let (network, store) = (self.network(), self.0.shared.store.as_ref()?);
        let mut connection = network.dial(&store.kept_neighbour()?).await.ok()?;
        let errand = Errand { reader: network.device(), cap, nonce: network.random() };
        connection
            .writer
            .send(&ToPeer::Routes { cap, nonce: errand.nonce, will_read })
            .await
            .ok()?;
        let signed: Vec<u8> = connection.reader.message().await.ok()?;
        open_routes(&signed, &self.roster(), self.seen_at_start(), errand)
    }

    /// Notes for the next process a peer of `routes` that may be at this device's site.
    pub fn note_neighbour(&self, routes: &Routes) {
        let Some(store) = self.0.shared.store.as_ref().filter(|_| self.is_far()) else { return };
        let is_near = |it: &&Mirror| it.role != Role::Publisher && !it.distance.is_far();
        let near = || routes.mirrors.iter().filter(is_near).map(|it| &it.endpoint);
        let kept = store.kept_neighbour();
        if !near().any(|peer| Some(peer) == kept.as_ref())
            && let Some(Err(error)) = near().next().map(|peer| store.keep_neighbour(peer))
        {
            tracing::debug!(%error, "cannot store which peer is near");
        }
    }

    /// Whether every grantor that has been measured is at another site.
    fn is_far(&self) -> bool {
        let nearest = self.0.shared.distances.lock().measured.values().min().copied();
        nearest.is_some_and(|distance| Duration::from(distance) > SITE)
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::group::Endpoint;
    use countdown_model::refill::Terms;
    use countdown_model::{Hash, Scope};

    use super::*;

    #[test]
    fn routes_count_only_as_a_member_has_signed_them_for_this_very_question() {
        let [member, stranger] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let members = vec![Endpoint { device: member.device(), address: "here:1".into() }];
        let roster = Roster { group: GroupId([1; 16]), members };
        let errand = Errand { reader: DeviceId([3; 32]), cap: CapId([4; 8]), nonce: 5 };
        let (holder, root, scope) = (errand.reader, Hash([6; 32]), Scope::everything());
        let routes = Routes {
            leaf: errand.cap,
            terms: Terms { holder, share: 0, root, scope, for_mirror: false },
            published_unix_ms: 0,
            named: None,
            is_revoked: false,
            windows: 1,
            mirrors: Vec::new(),
            complete: true,
            wider: None,
        };
        let open = |signed: &[u8]| open_routes(signed, &roster, 9, errand);
        let signed = sign_routes(&member, (roster.group, 9), errand, &routes);
        assert_eq!(open(&signed), Some(routes.clone()));
        for at in 0..signed.len() {
            let mut altered = signed.clone();
            altered[at] ^= 1;
            assert_eq!(open(&altered), None, "byte {at}");
        }
        for (signer, group, position, errand) in [
            (&stranger, roster.group, 9, errand),
            (&member, GroupId([2; 16]), 9, errand),
            (&member, roster.group, 8, errand),
            (&member, roster.group, 9, Errand { nonce: 6, ..errand }),
            (&member, roster.group, 9, Errand { cap: CapId([5; 8]), ..errand }),
            (&member, roster.group, 9, Errand { reader: member.device(), ..errand }),
        ] {
            assert_eq!(open(&sign_routes(signer, (group, position), errand, &routes)), None);
        }
    }
}
