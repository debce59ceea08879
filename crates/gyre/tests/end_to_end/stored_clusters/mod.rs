//! The clusters of the social job that releases have stored. See `docs/internals/development.md`.

mod batches;

pub use self::batches::BUCKET_DIRECTORY;
use self::batches::{BATCHES_FILE, Batches, OLDEST_EPOCH};
use crate::support::*;

#[test]
fn cluster_of_every_release_is_restored_and_continues() {
    for stored in StoredCluster::extract_all_variants() {
        let mut batches: Batches = read_json(&stored.path().join(BATCHES_FILE));
        let bucket = Bucket::serve(stored.path().join(BUCKET_DIRECTORY));
        let cluster = stored.start(env!("CARGO_BIN_EXE_gyre"), &bucket.up_options);
        assert!(cluster.sum_metric(3, "gyre_archive_read_pages_total") > 0);

        let api = cluster.get_api(1);
        batches.assert_retries_are_deduplicated(&api);
        // The first of these has the stored unsealed batches. The last has no stored message left.
        let [.., last_epoch] = [0; 4].map(|count| batches.complete_epoch(&api, count));
        batches.assert_summaries_match_reference(&cluster, &api, last_epoch);

        // The cluster still reports the addresses that it was stored with.
        let groups = "--group base=4 --group rank=2x2 --group communities=1";
        cluster.run_client(1, &format!("deploy --no-discovery {groups} --copies 2"));
        let last_epoch = batches.complete_epoch(&api, 0);
        batches.assert_summaries_match_reference(&cluster, &api, last_epoch);

        // The stored epochs are then rebuilt from the snapshot, the archive and the segments.
        api.complete_epochs(EXPIRY_EPOCH_COUNT);
        let path = format!("/v1/epochs/{OLDEST_EPOCH}/seeds");
        assert_eq!(api.get_with_retries(&path).status, 202);
        cluster.assert_stored_replies();
    }
}
