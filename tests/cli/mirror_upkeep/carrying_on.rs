//! A failure stops only the file, version or share that it is about.

use std::fs;

use super::mirrored;
use crate::true_copies::shell;

#[test]
fn the_longest_paths_are_in_the_tree_and_are_pruned() {
    let cluster = mirrored(&[("a", 1), ("z", 1)]);
    let (admin, name) = (cluster.admin(), "m".repeat(252));
    let half = [name.as_str(); 8].join("/");
    let make = format!(
        "mkdir -p lower/{half} reel/{half}; cd lower/{half}; echo deep > f; echo deep > twin; \
         touch -d 2001-01-01 twin; ln -s f link; cd -; mv lower/{name} reel/{half}"
    );
    shell(&cluster, &make);
    cluster.share(&[("a", 2), ("z", 2)]);
    admin.ok("share reel --name reel --wait");
    let list = "find . ! -type d -printf '%p %y %s\\n' | sort";
    let tree = "homes/peer-1/mirrors/reel/newest";
    shell(&cluster, &format!("test \"$(cd reel; {list})\" = \"$(cd {tree}; {list})\""));

    shell(&cluster, &format!("rm -r reel/{name}"));
    admin.ok("share reel --name reel --wait --allow-shrink");
    admin.ok("prune reel --keep 1");
    shell(&cluster, &format!("test -z \"$(find homes/peer-1/mirrors -name {name})\""));
}

#[test]
fn a_small_record_that_is_damaged_is_made_again() {
    let cluster = mirrored(&[("f", 1)]);
    for (size, name) in (2..).zip(["library/bound/0-newest", "sponsors.json"]) {
        let record = cluster.path("homes/peer-1").join(name);
        cluster.kill("peer-1");
        fs::File::options().write(true).truncate(true).open(&record).unwrap();
        cluster.restart("peer-1");
        cluster.share(&[("f", size)]);
        cluster.admin().ok("share reel --name reel --wait");
        assert!(record.metadata().unwrap().len() > 0, "{name}");
    }
}
