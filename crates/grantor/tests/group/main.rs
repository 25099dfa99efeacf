//! Whole groups in one process, over TLS on loopback.

mod busy;
mod card;
mod checks;
mod cluster;
mod comeback;
mod crowd;
mod divergence;
mod door;
mod fleet;
mod founding;
mod link;
mod members;
mod mergers;
mod moved;
mod outages;
mod paused;
mod quiet;
mod recovery;
mod replaced;
mod rush;
mod serving;
mod stalls;
mod subscribers;
mod switch;
mod timing;
mod trouble;
