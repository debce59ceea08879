//! Workers on a node that has a follower of their partition.

use gyre_protocol::Settings;

use crate::cluster::Cluster;
use crate::workload::create_batch;

#[test]
fn worker_on_a_follower_gets_an_epoch_before_the_leader_has_an_acknowledgement() {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    assert_eq!(cluster.find_leader(0), Some(0));
    cluster.subscribe(0, 1, 0);
    cluster.run_for(500);
    let receipt = cluster.append(0, create_batch(None, "events")).unwrap();
    assert!(cluster.history.count_epochs(0) <= receipt.epoch);
    cluster.block_links([(1, 0), (2, 0)]);
    cluster.run_for(110);
    assert_eq!(cluster.history.count_epochs(0), receipt.epoch + 1);
}
