mod erasure;

use std::sync::atomic::{AtomicU64, Ordering};

use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_log::partition::{LogPosition, SavedRecord};

use super::listing::{MAX_FAILURE_COUNT, PageRequest};
use super::*;

const ARCHIVE_ID: ArchiveId = ArchiveId(0);

fn finish_task<T>(mut task: Task<T>) -> Result<T, ArchiveError> {
    task.take_result().expect("a task in memory never waits")
}

fn create_chain(head: ObjectId) -> ArchiveChain {
    ArchiveChain {
        head,
        replacement: None,
    }
}

/// Returns a scope of partition 0 whose token follows all earlier ones.
fn create_scope(head: Option<ObjectId>, first_epoch: Epoch) -> UpdateScope {
    static SCOPE_COUNT: AtomicU64 = AtomicU64::new(0);
    let started_at = Duration::from_secs(SCOPE_COUNT.fetch_add(1, Ordering::Relaxed));
    UpdateScope {
        archive_id: ARCHIVE_ID,
        partition: 0,
        chain: head.map(create_chain),
        first_epoch,
        token: FencingToken {
            term: 1,
            started_at,
        },
    }
}

fn upload_pages(
    archive: &Archive,
    scope: UpdateScope,
    pages: Vec<ArchivePage>,
) -> Result<ObjectId, ArchiveError> {
    match finish_task(archive.upload_object(scope, pages))?.0 {
        FreshObject::Head(id) => Ok(id),
        object => panic!("an upload has returned {object:?}"),
    }
}

fn prune_objects(archive: &Archive, head: ObjectId, first_epoch: Epoch) -> u64 {
    finish_task(archive.prune_objects(create_scope(Some(head), first_epoch))).unwrap()
}

/// Returns a page with only the seal of `epoch`.
fn create_page(epoch: Epoch, sealed_at: u64) -> ArchivePage {
    let index = epoch + 2;
    let seal_variant = 1_u8;
    let command = postcard::to_vec(&(seal_variant, epoch, sealed_at, false)).unwrap();
    ArchivePage {
        first_index: index,
        end: LogPosition {
            index: index + 1,
            epoch: epoch + 1,
        },
        bytes: postcard::to_vec(&(index, command)).unwrap(),
    }
}

/// Uploads `object_count` objects of two epochs each.
fn upload_chain(archive: &Archive, object_count: u64, sealed_at: u64) -> Vec<ObjectId> {
    upload_history(archive, ARCHIVE_ID, object_count, sealed_at)
}

fn upload_history(
    archive: &Archive,
    archive_id: ArchiveId,
    object_count: u64,
    sealed_at: u64,
) -> Vec<ObjectId> {
    if archive_id != ARCHIVE_ID {
        finish_task(archive.store_id(archive_id, [], 0)).unwrap();
    }
    let mut ids: Vec<ObjectId> = Vec::new();
    for number in 0..object_count {
        let pages = [2 * number, 2 * number + 1].map(|epoch| create_page(epoch, sealed_at));
        let scope = UpdateScope {
            archive_id,
            ..create_scope(ids.last().copied(), 0)
        };
        ids.push(upload_pages(archive, scope, pages.into()).unwrap());
    }
    ids
}

/// Returns `sealed_at` of `epoch`.
fn read_seal(archive: &Archive, head: ObjectId, epoch: Epoch) -> Result<u64, ArchiveError> {
    read_chain_seal(archive, create_chain(head), epoch)
}

fn read_chain_seal(
    archive: &Archive,
    chain: ArchiveChain,
    epoch: Epoch,
) -> Result<u64, ArchiveError> {
    let mut range = RecordRange {
        from_epoch: epoch,
        to_epoch: epoch,
        cursor: None,
        is_blocking: false,
        is_raw: false,
        omits_batches: false,
    };
    loop {
        let page = finish_task(archive.read_page(0, chain, range))?;
        if let [SavedRecord::Seal(seal)] = page.records[..] {
            assert!(seal.epoch == epoch && page.is_last);
            return Ok(seal.sealed_at);
        }
        range.cursor = page.cursor;
    }
}

fn put_object(archive: &Archive, id: ObjectId, bytes: Vec<u8>) {
    let path = archive.get_partition(0).build_path(id);
    block_on(archive.store.put(&path, bytes.into())).unwrap();
}

/// Deletes the object `id`, and returns its contents.
fn delete_object(archive: &Archive, id: ObjectId) -> Vec<u8> {
    let path = archive.get_partition(0).build_path(id);
    let object = block_on(archive.store.get(&path)).unwrap();
    block_on(archive.store.delete(&path)).unwrap();
    block_on(object.bytes()).unwrap().into()
}

#[test]
fn deleted_objects_are_named_and_hide_no_others() {
    for deleted in [
        0..1,
        2..3,
        2..5,
        2..1 + object::MAX_ANCESTOR_COUNT,
        299..300,
    ] {
        let archive = Archive::create_in_memory();
        upload_chain(&archive, 6, 1);
        let ids = upload_chain(&archive, 300, 2);
        let delete = |&id| (id, delete_object(&archive, id));
        let objects: Vec<_> = ids[deleted.clone()].iter().map(delete).collect();
        // A read starts at the seal of the preceding epoch.
        let lost_epochs = 2 * deleted.start as u64..=2 * deleted.end as u64;
        let lost_hash = format!("-{:016x}-", ids[deleted.end - 1].hash);
        for epoch in 0..600 {
            match (
                read_seal(&archive, ids[299], epoch),
                lost_epochs.contains(&epoch),
            ) {
                (Ok(2), false) => {}
                (Err(ArchiveError::Missing(name)), true) if name.contains(&lost_hash) => {}
                outcome => panic!("epoch {epoch} without objects {deleted:?} gave {outcome:?}"),
            }
        }
        for (id, bytes) in objects {
            put_object(&archive, id, bytes);
        }
        assert!((0..600).all(|epoch| read_seal(&archive, ids[299], epoch).is_ok()));
    }
}

#[test]
fn placeholder_for_a_deleted_head_lets_uploads_continue() {
    let archive = Archive::create_in_memory();
    let previous = upload_chain(&archive, 3, 1)[2];
    let upload = || {
        upload_pages(
            &archive,
            create_scope(Some(previous), 0),
            vec![create_page(6, 1)],
        )
    };
    delete_object(&archive, previous);
    let message = upload().unwrap_err().to_string();
    assert!(message.contains("put any non-empty file"), "{message}");
    put_object(&archive, previous, b"lost".into());
    assert!(read_seal(&archive, upload().unwrap(), 1).is_ok());
}

#[test]
fn largest_directory_fits_its_limit() {
    let pages = vec![create_page(u64::MAX / 2, 1); (MAX_OBJECT_BYTES >> 20) as usize + 2];
    let origin = object::Origin {
        archive_id: ArchiveId(u64::MAX),
        token: FencingToken {
            term: u64::MAX,
            started_at: Duration::MAX,
        },
        attempt_index: u8::MAX,
    };
    object::encode_object(Some(origin), &[u64::MAX; 1000], &pages);
}

#[test]
fn reads_ignore_objects_outside_the_committed_chain() {
    let archive = Archive::create_in_memory();
    upload_chain(&archive, 4, 1);
    let head = upload_chain(&archive, 3, 2)[2];
    upload_chain(&archive, 4, 3);
    for epoch in 0..6 {
        assert_eq!(read_seal(&archive, head, epoch).unwrap(), 2);
    }
    let result = read_seal(&archive, head, 6);
    assert!(matches!(result, Err(ArchiveError::Missing(_))));
}

#[test]
fn pruning_keeps_exactly_the_objects_that_later_epochs_need() {
    for first_epoch in 0..8 {
        let archive = Archive::create_in_memory();
        let head = upload_chain(&archive, 4, 1)[3];
        let deleted_count = prune_objects(&archive, head, first_epoch);
        assert_eq!(deleted_count, first_epoch.saturating_sub(1) / 2);
        for epoch in 0..8 {
            let is_retained = deleted_count == 0 || epoch > 2 * deleted_count;
            assert_eq!(read_seal(&archive, head, epoch).is_ok(), is_retained);
        }
    }
}

#[test]
fn pruning_deletes_own_branches_and_spares_other_histories() {
    let archive = Archive::create_in_memory();
    let other_head = upload_history(&archive, ArchiveId(7), 3, 1)[2];
    let ids = upload_chain(&archive, 3, 2);
    upload_pages(
        &archive,
        create_scope(Some(ids[0]), 0),
        vec![create_page(2, 2)],
    )
    .unwrap();
    assert_eq!(prune_objects(&archive, ids[2], 100), 4);
    assert!((0..6).all(|epoch| read_seal(&archive, other_head, epoch).is_ok()));
}

#[test]
fn histories_with_equal_records_share_no_object() {
    let archive = Archive::create_in_memory();
    let heads = [ArchiveId(1), ARCHIVE_ID].map(|id| upload_history(&archive, id, 1, 1)[0]);
    assert_eq!(prune_objects(&archive, heads[1], 100), 1);
    assert!(read_seal(&archive, heads[0], 0).is_ok());
}

#[test]
fn store_without_the_archive_id_is_not_changed() {
    let archive = Archive::create_in_memory();
    let scope = UpdateScope {
        archive_id: ArchiveId(7),
        ..create_scope(upload_chain(&archive, 1, 1).pop(), 100)
    };
    let result = upload_pages(&archive, scope, vec![create_page(2, 1)]);
    assert!(matches!(result, Err(ArchiveError::WrongLocation(_))));
    let result = finish_task(archive.prune_objects(scope));
    assert!(matches!(result, Err(ArchiveError::WrongLocation(_))));
}

#[test]
fn next_id_goes_only_to_a_store_with_the_previous_id() {
    let (archive, previous_id) = (Archive::create_in_memory(), ArchiveId(7));
    let check_location = || finish_task(archive.check_location(Some(previous_id), vec![0]));
    assert!(matches!(
        check_location(),
        Err(ArchiveError::WrongLocation(_))
    ));
    finish_task(archive.store_id(previous_id, [], 0)).unwrap();
    check_location().unwrap();
}

#[test]
fn existing_archive_gets_its_id_only_where_its_objects_are() {
    let archive = Archive::create_in_memory();
    let chains = [(0, create_chain(upload_chain(&archive, 1, 1)[0]))];
    let store_id = |archive: &Archive| finish_task(archive.store_id(ArchiveId(7), chains, 0));
    let result = store_id(&Archive::create_in_memory());
    assert!(matches!(result, Err(ArchiveError::MissingHead(_))));
    store_id(&archive).unwrap();
}

/// Lists one object per page, in the order of the names' hashes, and eight pages per [`TASK_TIMEOUT`].
struct UnsortedPages {
    pages: Arc<dyn PageSource>,
    request_count: Mutex<u32>,
    /// Whether the request with this number and page token fails.
    is_failing: fn(u32, Option<&str>) -> bool,
}

impl PageSource for UnsortedPages {
    fn list_page<'a>(&'a self, prefix: &'a Path, page_token: Option<String>) -> PageRequest<'a> {
        let compute_token = |object: &object_store::ObjectMeta| {
            Some(xxhash_rust::xxh3::xxh3_64(object.location.as_ref().as_bytes()).to_string())
        };
        Box::pin(async move {
            tokio::time::sleep(TASK_TIMEOUT / 8).await;
            *self.request_count.lock() += 1;
            if (self.is_failing)(*self.request_count.lock(), page_token.as_deref()) {
                let (store, source) = ("S3", "the request has failed".into());
                return Err(object_store::Error::Generic { store, source });
            }
            let mut page = self.pages.list_page(prefix, None).await?;
            let objects = &mut page.result.objects;
            objects.retain(|object| compute_token(object) > page_token);
            objects.sort_by_key(compute_token);
            objects.truncate(1);
            page.page_token = objects.first().and_then(compute_token);
            Ok(page)
        })
    }
}

fn open_unsorted_partition(
    archive: &Archive,
    is_failing: fn(u32, Option<&str>) -> bool,
) -> PartitionArchive {
    let pages = Arc::new(UnsortedPages {
        pages: Arc::clone(&archive.pages),
        request_count: Mutex::default(),
        is_failing,
    });
    let store = Arc::clone(&archive.store);
    PartitionArchive::new(Arc::clone(&store), store, pages, "partition-0".into())
}

async fn list_pruned_objects(
    partition: &PartitionArchive,
    head: ObjectId,
    first_epoch: Epoch,
) -> Result<Vec<ObjectId>, ArchiveError> {
    let inventory = partition.classify_objects(create_scope(Some(head), first_epoch));
    Ok(inventory.await?.obsolete_ids)
}

#[tokio::test(start_paused = true)]
async fn listing_that_outlasts_the_timeout_is_continued() {
    let archive = Archive::create_in_memory();
    let ids = upload_chain(&archive, 20, 1);
    let partition = open_unsorted_partition(&archive, |_, _| false);
    let list_objects =
        || tokio::time::timeout(TASK_TIMEOUT, list_pruned_objects(&partition, ids[19], 100));
    assert!(list_objects().await.is_err() && list_objects().await.is_err());
    assert_eq!(list_objects().await.unwrap().unwrap(), ids);

    // The chain grows while a listing runs.
    assert!(list_objects().await.is_err());
    let mut ids = ids;
    for epoch in 40..70 {
        let scope = create_scope(ids.last().copied(), 0);
        ids.push(upload_pages(&archive, scope, vec![create_page(epoch, 1)]).unwrap());
    }
    assert_eq!(
        list_pruned_objects(&partition, ids[49], 200).await.unwrap(),
        ids
    );
}

#[tokio::test(start_paused = true)]
async fn listing_is_continued_after_each_failed_request() {
    let archive = Archive::create_in_memory();
    let ids = upload_chain(&archive, 50, 1);
    let partition = open_unsorted_partition(&archive, |number, _| number % 5 == 0);
    let list_objects = || list_pruned_objects(&partition, ids[49], 200);
    for _ in 0..50 / 4 {
        list_objects().await.unwrap_err();
    }
    assert_eq!(list_objects().await.unwrap(), ids);
}

#[tokio::test(start_paused = true)]
async fn listing_starts_over_if_its_page_token_stays_refused() {
    let archive = Archive::create_in_memory();
    let ids = upload_chain(&archive, 3, 1);
    let partition = open_unsorted_partition(&archive, |number, token| {
        token.is_some() && number <= MAX_FAILURE_COUNT + 2
    });
    let list_objects = || list_pruned_objects(&partition, ids[2], 200);
    for _ in 0..MAX_FAILURE_COUNT {
        list_objects().await.unwrap_err();
    }
    assert_eq!(list_objects().await.unwrap(), ids);
}

#[test]
fn every_truncation_is_detected() {
    let (id, object) = object::encode_object(None, &[], &[create_page(0, 1)]);
    for length in 0..object.len() {
        let archive = Archive::create_in_memory();
        put_object(&archive, id, object[..length].to_vec());
        let result = read_seal(&archive, id, 0);
        assert!(
            matches!(result, Err(ArchiveError::Corrupt(_))),
            "length {length} gave {result:?}"
        );
    }
}

#[test]
fn upload_to_a_store_without_the_previous_object_fails() {
    let previous = upload_chain(&Archive::create_in_memory(), 1, 1).pop();
    let archive = Archive::create_in_memory();
    let upload = |first_epoch| {
        upload_pages(
            &archive,
            create_scope(previous, first_epoch),
            vec![create_page(2, 1)],
        )
    };
    assert!(matches!(upload(2), Err(ArchiveError::MissingHead(_))));
    assert!(upload(3).is_ok());
}

#[test]
fn every_changed_byte_is_detected() {
    let pages = vec![create_page(0, 1)];
    let (id, object) = object::encode_object(None, &[], &pages);
    for index in 0..object.len() {
        let archive = Archive::create_in_memory();
        let mut bytes = object.clone();
        bytes[index] ^= 1;
        put_object(&archive, id, bytes);
        let result = read_seal(&archive, id, 0);
        assert!(
            matches!(result, Err(ArchiveError::Corrupt(_))),
            "byte {index}"
        );
    }
}
