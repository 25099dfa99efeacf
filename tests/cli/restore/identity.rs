//! A restored group gives a lost share's number to another share, which must get nothing by it.

use countdown_client::Client;
use countdown_model::command::Version;

use super::Group;
use crate::common::{Sandbox, eventually, noise, write};

#[test]
fn a_cache_does_not_serve_a_lost_shares_bytes_to_the_share_that_gets_its_number() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 141);
    let admin = sandbox.device("admin");
    let (cache, vendor) = (group.admit("cache"), group.admit("vendor"));
    let mut serving = [admin.start("serve"), cache.start("serve")];
    cache.ok("mirror allow --everyone");
    group.back_up();
    write(sandbox.path("folder/f"), noise("f", 100));
    let root = admin.json("share folder --name reel")["version"].as_str().unwrap().to_owned();
    admin.ok("mirror add reel --on-demand --to cache");
    let cap = admin.ok("grant reel --to admin --reads 1000");
    eventually("the cache has the file on disk", || {
        admin.bytes(&format!("cat {cap} f"));
        cache.home.join("fetched").read_dir().ok()?.next().map(drop)
    });
    assert!(serving.iter_mut().all(|it| it.stop()));

    group.restore("", &[&cache, &vendor]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&vendor.home).unwrap();
        let version = Version { root: root.parse().unwrap(), files: 1, bytes: 100 };
        assert_eq!(client.publish("reel".parse().unwrap(), version).await.unwrap(), 0);
    });
    vendor.run("mirror add reel --on-demand --to cache");
    let _serving = cache.start("serve");
    let cap = vendor.ok("grant reel --to vendor --reads 10");
    vendor.refused(6, &format!("cat {cap} f"));
}
