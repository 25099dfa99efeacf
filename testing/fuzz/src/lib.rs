//! The fuzz targets. `.fuzz/run` gives them to libFuzzer, and this crate's test runs them on their
//! seeds and on mutations of those. A target panics when it finds a fault.

mod content;
mod group;
mod input;
mod merging;
mod relaying;
mod scopes;

/// One way in for bytes from outside.
pub struct Target {
    pub name: &'static str,
    /// Says whether the input got past the parser or verifier.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that do.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 13] = [
    Target { name: "to-grantor", run: group::to_grantor, seeds: group::to_grantor_seeds },
    Target { name: "from-grantor", run: group::from_grantor, seeds: group::from_grantor_seeds },
    Target { name: "from-merger", run: merging::from_merger, seeds: merging::from_merger_seeds },
    Target { name: "to-merger", run: merging::to_merger, seeds: merging::to_merger_seeds },
    Target { name: "to-relay", run: relaying::to_relay, seeds: relaying::to_relay_seeds },
    Target { name: "from-relay", run: relaying::from_relay, seeds: relaying::from_relay_seeds },
    Target { name: "ways", run: relaying::ways, seeds: relaying::ways_seeds },
    Target { name: "scopes", run: scopes::scopes, seeds: scopes::scopes_seeds },
    Target { name: "snapshot", run: group::snapshot, seeds: group::snapshot_seeds },
    Target { name: "to-peer", run: content::to_peer, seeds: content::to_peer_seeds },
    Target { name: "read-proof", run: content::read_proof, seeds: content::read_proof_seeds },
    Target { name: "page-proof", run: content::page_proof, seeds: content::page_proof_seeds },
    Target { name: "manifest", run: content::manifest, seeds: content::manifest_seeds },
];
