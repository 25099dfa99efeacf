//! Equal bytes do not make a file the copy's.

use serde_json::json;

use crate::common::Cluster;
use crate::living::{grant_following, publish};
use crate::true_copies::shell;

#[test]
fn a_render_that_was_handed_in_outlasts_its_time_in_the_share() {
    let cluster = Cluster::new();
    cluster.share(&[("scene", 5)]);
    let get = format!("get {} out --delete", grant_following(&cluster, "--reads 99"));
    let agent = cluster.agent(1);
    agent.ok(&get);
    shell(
        &cluster,
        "cd out; mkdir renders; echo mine | tee renders/1 renders/2; ln -s 1 renders/3",
    );
    publish(&cluster, "cp -a ../out/renders .; echo theirs > renders/4");
    agent.ok(&get);

    publish(&cluster, "echo retake > renders/2");
    let kept = json!([{"path": "renders/2", "kept_as": "renders/2.kept-1"}]);
    assert_eq!(agent.json(&get)["kept"], kept);
    publish(&cluster, "rm -r renders");
    let done = agent.json(&get);
    assert_eq!(done["deleted"], json!(["renders/2", "renders/4"]));
    assert_eq!(done["left"], json!(["renders/1", "renders/3"]));
    assert_eq!(shell(&cluster, "cat out/renders/*"), "mine\nmine\nmine\n");
}
