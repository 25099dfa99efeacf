//! Every stated limit. Input past one of them gets a refusal that names it.

/// Most units of one leaf that can be spent without hearing from a majority, summed over all peers.
pub const WINDOW: u64 = 64;
/// Most units that one line holds. Beyond its part of the window, it spends them only after checks.
pub const RESERVE: u64 = 1_024;
/// Of a count's free units, at most one in this many is set aside beyond windows.
pub const FREE_PER_RESERVED: u64 = 8;
/// The most units of a window that rest at a leaf's depots, so that it can carry on if they fall silent.
pub const RESTING: u64 = 48;
/// Most file or listing bytes that one unit pays for.
pub const OPERATION_BYTES: u32 = 1 << 20;
/// Limit on leaves of a capability whose issuer names none.
pub const DEFAULT_LEAVES: u32 = 16;
/// Most windows that one capability may be read through, its own included.
pub const WINDOWS: u32 = 16;
/// Most capabilities on the way from a root to a leaf, both included.
pub const DEPTH: usize = 32;
/// Largest count of one capability.
pub const COUNT: u64 = 1 << 53;
/// Most holders in one grant or delegation.
pub const HOLDERS_PER_CALL: usize = 20_000;
/// The same for edit capabilities. A client sends more in several calls.
pub const EDITS_PER_CALL: usize = 256;
/// A count is low once it has one part in so many of what it had after its latest top-up.
pub const LOW_PART: u64 = 10;
/// Most paths and frame ranges in one scope.
pub const SCOPE_ITEMS: usize = 4_096;
/// Most bytes in all the paths of one scope.
pub const SCOPE_BYTES: usize = 512 << 10;
/// Most [steps](crate::Effort) that one command takes to compare paths.
pub const COMMAND_STEPS: usize = 1 << 22;
/// Most bytes in a path inside a share.
pub const PATH_BYTES: usize = 4_096;
/// Most bytes in the name of a device or a share.
pub const NAME_BYTES: usize = 64;
/// Most bytes in one frame on the wire.
pub const FRAME_BYTES: usize = 4 << 20;
/// Most bytes in a frame from a key that is not known to be a member's, and in any from a holder to a peer.
pub const STRANGER_FRAME_BYTES: usize = 16 << 10;
/// Most bytes in one command, as it is logged. Leaves room in a frame for an entry's headers.
pub const COMMAND_BYTES: usize = FRAME_BYTES - (16 << 10);
/// Most lines in one refill batch.
pub const BATCH_LINES: usize = 4_096;
/// Most bytes in one refill batch: more than the largest takes with its claims.
pub const BATCH_BYTES: usize = 1 << 20;
/// Most unanswered reads on one connection to a serving peer.
pub const READS_IN_FLIGHT: usize = 1_024;
/// Most connections that one serving peer holds open.
pub const CONNECTIONS: usize = 16_384;
/// The same for a grantor, to which every serving peer is connected.
pub const GRANTOR_CONNECTIONS: usize = 65_536;
/// Most rows in one page of an answer from the group.
pub const PAGE_ROWS: usize = 2_048;

/// Most shares whose newest version one device published.
pub const SHARES_OWNED: usize = 10_000;

/// Most owners of one share.
pub const OWNERS: usize = 64;

/// Most connections of one device to one serving peer, unless an administrator sets another quota.
pub const DEVICE_CONNECTIONS: u32 = 1_024;
/// The lowest such quota. A peer looks up the quotas only of devices that have this many.
pub const FEWEST_CONNECTIONS: u32 = 16;

/// Most memory that a peer gives to the capabilities that one device has lately used there.
pub const READER_TERMS_BYTES: usize = 64 << 20;
/// Once all devices together take this much, each gets only a small reserve.
pub const PEER_TERMS_BYTES: usize = 256 << 20;

/// Most capabilities for the shares of one publisher that are live or still have units out, unless
/// an administrator sets another quota.
pub const MEMBER_CAPABILITIES: usize = 1_000_000;
/// The same for a publisher that is an administrator.
pub const CAPABILITIES_OWNED: usize = 4_000_000;

/// Most bytes in the scopes of the appointments to the shares of one publisher.
pub const APPOINTED_BYTES: usize = 256 << 20;

/// A mirror that has this many capabilities for copying a share may not grant itself another.
pub const OPEN_COPIES: usize = 64;
/// Mirrors' capabilities for copying may pass a publisher's quota, or the usual one if that is higher,
/// by this many. So no holder can stop the copies.
pub const COPIES_PAST_QUOTA: usize = 65_536;
/// No quota refuses a look-up of paths while its device has fewer than this many open.
pub const LOOKUPS_PAST_QUOTA: usize = 64;
/// No quota refuses a member's first read under its team's grant while it uses fewer such grants than this.
pub const DRAWS_PAST_QUOTA: usize = 1_024;

/// A mirror that has this many capabilities for one share gets no more for copying it, even from an owner.
pub const MIRROR_CAPABILITIES: usize = 32_768;

/// How many replaced versions the ledger remembers even if no mirror holds them.
pub const MISSED_VERSIONS: usize = 16;
/// For at least this many days after it was replaced, a version that a mirror holds can be granted.
pub const KEPT_DAYS: u64 = 7;
/// Traces of replaced files in one publication or query. It bounds the time that either takes.
pub const TRACES_PER_CALL: usize = 4_096;
/// Traces that the group keeps of the files that one device has replaced. The oldest go first.
pub const TRACES_BY_DEVICE: u64 = 65_536;

/// Most versions back from the newest in which a capability that follows may still read.
pub const FOLLOWED_VERSIONS: usize = 1_024;

/// Most capabilities that one connection to a grantor follows.
pub const FOLLOWED: usize = 1_024;

/// Most times that one capability and its replacements are renewed.
pub const RENEWALS: usize = 1_024;
/// Most renewals by one device of capabilities that still have a record, live or revoked.
pub const RENEWALS_BY_DEVICE: usize = 1_000_000;

/// Most unused invitations in a group.
pub const OPEN_INVITATIONS: usize = 100_000;

/// Most bytes in a team's name. That leaves room for the numbers in its devices' names.
pub const TEAM_NAME_BYTES: usize = NAME_BYTES - 8;
/// A new team's limit on devices, if its maker names none.
pub const DEFAULT_TEAM_DEVICES: u32 = 16;
/// Most managers of one team.
pub const MANAGERS: usize = 64;
/// Most open invitations to one team.
pub const TEAM_INVITATIONS: usize = 2_048;

/// Most devices whose last contacts one call asks for.
pub const CONTACTS_PER_CALL: usize = 4_096;

/// Most relays of one group.
pub const RELAYS: usize = 64;

/// Most devices that ever join one group.
pub const DEVICES: usize = 1_000_000;

/// Most runs of one device that may still hold units.
pub const RUNS_HOLDING: usize = 256;

/// Once the runs of one device have this many lines open, a batch opens no more.
pub const LINES_HELD: usize = 1 << 21;

/// The most units that one failure can waste in a job of `reads`. That is a reserve, which is at
/// most an eighth of the job and this margin together, or else the leaf's window. A small job never
/// fills that: a peer has units for the reads in flight, and spare ones and credit up to half the count.
pub fn most_forfeited(reads: u64) -> u64 {
    let reserve = reads.div_ceil(FREE_PER_RESERVED - 1).min(RESERVE);
    reads.saturating_sub(1).clamp(1, WINDOW).max(reserve)
}
