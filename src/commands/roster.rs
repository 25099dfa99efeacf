//! The grantors that a command names or needs.

use std::net::SocketAddr;

use anyhow::{Result, bail};
use countdown_model::Refusal;
use countdown_model::group::{Endpoint, Roster};
use countdown_model::query::Query;

use crate::context::Context;
use crate::daemon;

pub fn endpoint(text: &str) -> Result<Endpoint> {
    let endpoint: Endpoint = text.parse()?;
    daemon::address(&endpoint.address).map_err(anyhow::Error::msg)?;
    if endpoint.address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
        bail!("other hosts cannot dial that address; put the grantor's own address after the @");
    }
    Ok(endpoint)
}

pub fn full_size(members: Vec<Endpoint>) -> Result<Vec<Endpoint>, Refusal> {
    match members.len() {
        3 | 5 => Ok(members),
        given => {
            Err(Refusal::BadInput(format!("a group starts with 3 or 5 grantors, not {given}")))
        }
    }
}

/// The members as a new connection hears of them.
pub async fn current_roster(context: &Context) -> Result<Roster> {
    let group = context.group()?;
    group.query(Query::Myself).await?;
    Ok(group.roster())
}
