//! A copy never costs its user a file, and `get` succeeds only with a true one.

pub(crate) mod disks;
mod lost_files;
mod random;
mod readers;
mod trouble;
mod updates;
mod whose;

use crate::common::Cluster;
use crate::living::{grant_following, publish};

/// A share of `keep` and what `script` makes, and the `get` of a capability that follows it.
fn shared(script: &str) -> (Cluster, String) {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("keep", 5)]);
    publish(&cluster, script);
    let get = format!("get {} out", grant_following(&cluster, "--reads 1m"));
    (cluster, get)
}
