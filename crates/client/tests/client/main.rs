//! The client against scripted grantors and peers on an in-memory network. Time is tokio's paused
//! clock wherever no disk is involved, so the bounds on it do not depend on the machine.

mod blocks;
mod depots;
mod device_cache;
mod downloads;
mod failover;
mod fetching;
mod listings;
mod mixed;
mod opening;
mod paused;
mod read_ahead;
mod reads;
mod release;
mod revoked;
mod silence;
mod thin_link;
mod waiting;
mod waste;
mod world;
