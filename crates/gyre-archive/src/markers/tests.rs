use futures::StreamExt;
use object_store::memory::InMemory;
use tokio::time::sleep;

use super::*;
use crate::faulty_store::{FaultyStore, PlannedFault, StoreFault};

fn create_marker(process_nonce: u64) -> DirectoryMarker {
    DirectoryMarker {
        node_id: 1,
        directory_id: 1,
        predates_id: false,
        peer_address: "host:1".to_owned(),
        file_identity: "inode 1".to_owned(),
        machine_id: 1,
        process_nonce,
    }
}

fn open_markers(store: &Arc<InMemory>, marker: DirectoryMarker) -> Arc<Markers> {
    Arc::new(Markers::new(
        store.clone(),
        "cluster".into(),
        Some(marker),
        0,
    ))
}

async fn start_node(store: &Arc<InMemory>, marker: DirectoryMarker) -> Arc<Markers> {
    let markers = open_markers(store, marker);
    tokio::spawn(Arc::clone(&markers).publish_own_marker());
    sleep(Duration::from_secs(61)).await;
    markers
}

async fn may_delete(markers: &Markers) -> bool {
    match markers.check_exclusive_use().await {
        Err(ArchiveError::Shared(_)) => false,
        result => result.map(|()| true).unwrap(),
    }
}

async fn delete_markers(markers: &Markers) {
    let objects = markers.store.list(Some(&markers.build_prefix()));
    let paths = objects.map_ok(|object| object.location).boxed();
    assert!(markers.store.delete_stream(paths).count().await > 0);
}

#[tokio::test(start_paused = true)]
async fn running_original_is_protected_right_after_its_marker_is_deleted() {
    let store = Arc::default();
    let original = start_node(&store, create_marker(1)).await;
    delete_markers(&original).await;
    let mut copy = create_marker(2);
    copy.file_identity = "inode 2".to_owned();
    assert!(!may_delete(&open_markers(&store, copy)).await);
}

#[tokio::test(start_paused = true)]
async fn exact_clone_of_a_running_node_is_detected() {
    let store = Arc::default();
    let original = start_node(&store, create_marker(1)).await;
    assert!(!may_delete(&open_markers(&store, create_marker(2))).await);
    assert!(!may_delete(&original).await);
    delete_markers(&original).await;
    assert!(may_delete(&original).await);
}

#[tokio::test(start_paused = true)]
async fn confirmed_move_deletes_the_former_marker_once_and_only_on_the_same_machine() {
    for machine_id in [1, 2] {
        let store = Arc::default();
        assert!(may_delete(&open_markers(&store, create_marker(1))).await);
        let start_moved_node = async |process_nonce, is_confirmed| {
            let marker = DirectoryMarker {
                peer_address: "host:2".to_owned(),
                machine_id,
                ..create_marker(process_nonce)
            };
            let markers = open_markers(&store, marker);
            if is_confirmed {
                markers.record_move("host:1", "host:2", 7);
            }
            let task = tokio::spawn(Arc::clone(&markers).publish_own_marker());
            sleep(REFRESH_INTERVAL / 2).await;
            task.abort();
            markers
        };
        assert!(!may_delete(&*start_moved_node(2, false).await).await);
        let markers = start_moved_node(3, true).await;
        assert_eq!(may_delete(&markers).await, machine_id == 1);
        // An image of the disk starts at the former address.
        assert!(!may_delete(&open_markers(&store, create_marker(4))).await);
        assert!(!may_delete(&*start_moved_node(5, true).await).await);
    }
}

/// The view keeps only the last move, so a marker that outlasts the next one stays for good.
#[tokio::test(start_paused = true)]
async fn confirmed_move_deletes_the_former_marker_before_the_next_refresh() {
    let store = Arc::default();
    assert!(may_delete(&open_markers(&store, create_marker(1))).await);
    let mut marker = create_marker(2);
    marker.peer_address = "host:2".to_owned();
    let markers = start_node(&store, marker).await;
    markers.record_move("host:1", "host:2", 7);
    sleep(Duration::from_millis(1)).await;
    assert!(may_delete(&markers).await);
}

#[tokio::test(start_paused = true)]
async fn restart_counts_as_a_copy_only_on_another_machine() {
    let (store, marker) = (Arc::default(), create_marker(1));
    let markers = open_markers(&store, marker.clone());
    // This is the marker that release 0.2.0 stored.
    let instance = marker.format_instance();
    let result = markers.record_copy(&marker, instance.as_bytes());
    result.await.unwrap();
    assert!(may_delete(&markers).await);
    assert!(may_delete(&open_markers(&store, create_marker(2))).await);
    let mut clone = create_marker(3);
    clone.machine_id = 2;
    assert!(!may_delete(&open_markers(&store, clone)).await);
}

#[tokio::test(start_paused = true)]
async fn directory_that_predates_its_id_deletes_existing_objects_only_after_a_reset() {
    let store = Arc::<InMemory>::default();
    let open_upgraded = |directory_id, process_nonce| {
        let marker = DirectoryMarker {
            directory_id,
            predates_id: true,
            ..create_marker(process_nonce)
        };
        open_markers(&store, marker)
    };
    assert!(may_delete(&open_upgraded(1, 1)).await);
    let path = "cluster/partition-3/object".into();
    store.put(&path, "records".into()).await.unwrap();
    assert!(may_delete(&open_upgraded(1, 2)).await);
    for directory_id in [2, 3] {
        let markers = open_upgraded(directory_id, 1);
        assert!(!may_delete(&markers).await);
        delete_markers(&markers).await;
        assert!(may_delete(&markers).await);
        assert!(may_delete(&open_upgraded(directory_id, 2)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_corrupt_request_neither_fakes_nor_hides_a_copy() {
    let kinds = [StoreFault::CorruptRead, StoreFault::CorruptWrite];
    let cases = kinds
        .into_iter()
        .flat_map(|kind| (0..6).map(move |count| (kind, count)));
    for ((kind, skipped_count), position) in
        cases.flat_map(|case| (0..110).map(move |it| (case, it)))
    {
        for machine_id in [1, 2] {
            let store = Arc::<FaultyStore>::default();
            let open_markers =
                |marker| Markers::new(store.clone(), "cluster".into(), Some(marker), 0);
            // This is the marker that release 0.4.0 stored.
            let marker = DirectoryMarker {
                machine_id,
                ..create_marker(1)
            };
            let name = marker.format_name(marker.format_instance().as_bytes());
            let text = format!("{}process 0000000000000001\n", marker.format_machine_text());
            let path = format!("cluster/directories/{name}").into();
            store.put(&path, text.into()).await.unwrap();
            let fault = PlannedFault {
                kind,
                skipped_count,
                position,
            };
            store.plan_fault(Some(fault));
            for process_nonce in [2, 3] {
                let markers = open_markers(create_marker(process_nonce));
                assert_eq!(may_delete(&markers).await, machine_id == 1, "{fault:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn other_address_counts_as_a_copy() {
    let store = Arc::default();
    assert!(may_delete(&open_markers(&store, create_marker(1))).await);
    let marker = DirectoryMarker {
        peer_address: "host:2".to_owned(),
        ..create_marker(2)
    };
    let markers = start_node(&store, marker).await;
    assert!(!may_delete(&markers).await);
    delete_markers(&markers).await;
    assert!(may_delete(&markers).await);
}

#[tokio::test(start_paused = true)]
async fn node_without_a_marker_deletes_nothing() {
    let store = Arc::<InMemory>::default();
    let markers = Markers::new(store, Path::default(), None, 0);
    assert!(markers.check_exclusive_use().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn store_of_a_minority_is_refused() {
    let store = Arc::default();
    for directory_id in 1..=4 {
        let mut marker = create_marker(1);
        (marker.node_id, marker.directory_id) = (directory_id as u32, directory_id);
        let markers = open_markers(&store, marker);
        let result = markers.check_majority(&[1, 2, 3, 4]).await;
        assert_eq!(result.is_ok(), directory_id >= 3);
    }
}

#[tokio::test(start_paused = true)]
async fn wiped_node_votes_once_and_removed_node_not_at_all() {
    let store = Arc::default();
    for (directory_id, node_id) in (1..).zip([0, 1, 1, 2]) {
        let mut marker = create_marker(1);
        (marker.node_id, marker.directory_id) = (node_id, directory_id);
        let markers = open_markers(&store, marker);
        let result = markers.check_majority(&[1, 2, 3]).await;
        assert_eq!(result.is_ok(), node_id == 2);
    }
}

#[tokio::test(start_paused = true)]
async fn votes_of_an_earlier_generation_do_not_count() {
    let store = Arc::<InMemory>::default();
    for generation in [1, 10, 3] {
        for directory_id in 1..=3 {
            let mut marker = create_marker(1);
            (marker.node_id, marker.directory_id) = (directory_id as u32, directory_id);
            let markers = Markers::new(store.clone(), "cluster".into(), Some(marker), generation);
            assert_eq!(
                markers.check_majority(&[1, 2, 3]).await.is_ok(),
                directory_id >= 2
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_vote_is_stored_again() {
    let store = Arc::<InMemory>::default();
    let markers = start_node(&store, create_marker(1)).await;
    let path = Path::from("cluster/votes/0/node-1");
    store.head(&path).await.unwrap();
    store.delete(&path).await.unwrap();
    markers.check_majority(&[1]).await.unwrap();
}
