use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_log::partition::{LogPosition, SavedRecord};

use super::listing::{MAX_FAILURE_COUNT, PageRequest};
use super::*;

const ARCHIVE_ID: ArchiveId = ArchiveId(0);

fn finish_task<T>(mut task: Task<T>) -> Result<T, ArchiveError> {
    task.take_result().expect("a task in memory never waits")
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
    let mut ids: Vec<ObjectId> = Vec::new();
    for number in 0..object_count {
        let pages = [2 * number, 2 * number + 1].map(|epoch| create_page(epoch, sealed_at));
        let task = archive.upload_object(ARCHIVE_ID, 0, ids.last().copied(), 0, pages.into());
        ids.push(finish_task(task).unwrap().0);
    }
    ids
}

/// Returns `sealed_at` of `epoch`.
fn read_seal(archive: &Archive, head: ObjectId, epoch: Epoch) -> Result<u64, ArchiveError> {
    let mut range = RecordRange {
        from_epoch: epoch,
        to_epoch: epoch,
        cursor: None,
        is_blocking: false,
        is_raw: false,
        omits_batches: false,
    };
    loop {
        let page = finish_task(archive.read_page(0, head, range))?;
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
        finish_task(archive.upload_object(
            ARCHIVE_ID,
            0,
            Some(previous),
            0,
            vec![create_page(6, 1)],
        ))
    };
    delete_object(&archive, previous);
    let message = upload().unwrap_err().to_string();
    assert!(message.contains("put any non-empty file"), "{message}");
    put_object(&archive, previous, b"lost".into());
    assert!(read_seal(&archive, upload().unwrap().0, 1).is_ok());
}

#[test]
fn largest_directory_fits_its_limit() {
    let pages = vec![create_page(u64::MAX / 2, 1); (MAX_OBJECT_BYTES >> 20) as usize + 2];
    object::encode_object(vec![u64::MAX; 1000], pages);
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
        let deleted_count =
            finish_task(archive.prune_objects(ARCHIVE_ID, 0, head, first_epoch)).unwrap();
        assert_eq!(deleted_count, first_epoch.saturating_sub(1) / 2);
        for epoch in 0..8 {
            let is_retained = deleted_count == 0 || epoch > 2 * deleted_count;
            assert_eq!(read_seal(&archive, head, epoch).is_ok(), is_retained);
        }
    }
}

/// Returns the epochs of the seals in all pages and remainders that the store holds.
fn decode_stored_seals(archive: &Archive) -> Vec<Epoch> {
    let objects = block_on(archive.store.list(None).try_collect::<Vec<_>>()).unwrap();
    let decode_object = |object: object_store::ObjectMeta| {
        let id = object::parse_name(object.location.filename().unwrap()).unwrap();
        let bytes = block_on(read_object(&*archive.store, &object.location))
            .unwrap()
            .unwrap();
        let directory = object::decode_directory(id, &bytes).unwrap();
        let pages = directory.entries.iter().filter_map(|entry| {
            let bytes = &bytes[entry.byte_range.start as usize..entry.byte_range.end as usize];
            let is_erased = bytes.iter().all(|&byte| byte == 0);
            (!is_erased).then(|| entry.decode_page(bytes).unwrap())
        });
        let remainder = directory.decode_remainder(&bytes[directory.get_end_offset() as usize..]);
        // A command has its index, its length, its variant, its epoch and two more fields.
        let pages = remainder.into_iter().chain(pages);
        Vec::from_iter(pages.flat_map(|page| {
            Vec::from_iter(page.bytes.chunks(6).map(|command| Epoch::from(command[3])))
        }))
    };
    objects.into_iter().flat_map(decode_object).collect()
}

#[test]
fn erasure_leaves_exactly_the_records_that_later_epochs_need() {
    // Three objects of two pages of three epochs.
    let create_long_page = |epoch| ArchivePage {
        end: create_page(epoch + 2, 1).end,
        bytes: [0, 1, 2]
            .map(|index| create_page(epoch + index, 1).bytes)
            .concat(),
        ..create_page(epoch, 1)
    };
    for (first_request, second_request) in (0..19).flat_map(|it| (0..19).map(move |to| (it, to))) {
        let (archive, mut head) = (Archive::create_in_memory(), None);
        for epoch in [0, 6, 12] {
            let pages = [epoch, epoch + 3].map(create_long_page).into();
            head = Some(
                finish_task(archive.upload_object(ARCHIVE_ID, 0, head, 0, pages))
                    .unwrap()
                    .0,
            );
        }
        let (head, mut first_epoch) = (head.unwrap(), 0);
        for epoch in [first_request, second_request] {
            finish_task(archive.erase_records(ARCHIVE_ID, 0, head, epoch)).unwrap();
            first_epoch = epoch.max(first_epoch);
            let expected = Vec::from_iter(first_epoch.saturating_sub(1)..18);
            assert_eq!(decode_stored_seals(&archive), expected);
            for epoch in 0..18 {
                // The read of epoch 0 needs no seal.
                match (
                    read_seal(&archive, head, epoch),
                    epoch >= first_epoch || first_epoch == 1,
                ) {
                    (Ok(1), true) | (Err(ArchiveError::Missing(_)), false) => {}
                    outcome => panic!("epoch {epoch} of those from {first_epoch} gave {outcome:?}"),
                }
            }
        }
    }
}

#[test]
fn erasure_rewrites_own_branches_and_names_the_objects_of_other_histories() {
    let archive = Archive::create_in_memory();
    let other_id = upload_chain(&archive, 1, 1)[0];
    let ids = upload_chain(&archive, 3, 2);
    let pages = [2, 3, 4].map(|epoch| create_page(epoch, 2)).into();
    finish_task(archive.upload_object(ARCHIVE_ID, 0, Some(ids[0]), 0, pages)).unwrap();
    let result = finish_task(archive.erase_records(ARCHIVE_ID, 0, ids[2], 4));
    let other_name = object::format_name(other_id);
    assert!(matches!(result, Err(ArchiveError::Unowned(name)) if name.ends_with(&other_name)));
    assert_eq!(decode_stored_seals(&archive), [0, 1, 3, 3, 4, 4, 5]);
}

#[test]
fn pruning_deletes_own_branches_and_spares_other_histories() {
    let archive = Archive::create_in_memory();
    let other_head = upload_chain(&archive, 3, 1)[2];
    let ids = upload_chain(&archive, 3, 2);
    let pages = vec![create_page(2, 2)];
    finish_task(archive.upload_object(ARCHIVE_ID, 0, Some(ids[0]), 0, pages)).unwrap();
    let result = finish_task(archive.prune_objects(ARCHIVE_ID, 0, ids[2], 100));
    assert_eq!(result.unwrap(), 4);
    assert!((0..6).all(|epoch| read_seal(&archive, other_head, epoch).is_ok()));
}

#[test]
fn histories_with_equal_records_share_no_object() {
    let archive = Archive::create_in_memory();
    let heads = [1, 2].map(ArchiveId).map(|id| {
        finish_task(archive.store_id(id, None, 1, [], 0)).unwrap();
        let task = archive.upload_object(id, 0, None, 0, vec![create_page(0, 1)]);
        finish_task(task).unwrap().0
    });
    let result = finish_task(archive.prune_objects(ArchiveId(2), 0, heads[1], 100));
    assert_eq!(result.unwrap(), 1);
    assert!(read_seal(&archive, heads[0], 0).is_ok());
}

#[test]
fn store_without_the_archive_id_is_not_changed() {
    let (archive, id) = (Archive::create_in_memory(), ArchiveId(7));
    let head = upload_chain(&archive, 1, 1)[0];
    let result = finish_task(archive.upload_object(id, 1, None, 0, vec![create_page(0, 1)]));
    assert!(matches!(result, Err(ArchiveError::WrongLocation(_))));
    let result = finish_task(archive.prune_objects(id, 0, head, 100));
    assert!(matches!(result, Err(ArchiveError::WrongLocation(_))));
}

#[test]
fn next_id_goes_only_to_a_store_with_the_previous_id() {
    let (archive, previous_id) = (Archive::create_in_memory(), ArchiveId(7));
    let store_id = |id, previous_id| finish_task(archive.store_id(id, previous_id, 1, [], 0));
    let result = store_id(ArchiveId(8), Some(previous_id));
    assert!(matches!(result, Err(ArchiveError::WrongLocation(_))));
    store_id(previous_id, None).unwrap();
    store_id(ArchiveId(8), Some(previous_id)).unwrap();
}

#[test]
fn existing_archive_gets_its_id_only_where_its_objects_are() {
    let archive = Archive::create_in_memory();
    let heads = [(0, upload_chain(&archive, 1, 1)[0])];
    let store_id =
        |archive: &Archive| finish_task(archive.store_id(ArchiveId(7), None, 1, heads, 0));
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
    PartitionArchive::new(Arc::clone(&archive.store), pages, "partition-0".into())
}

#[tokio::test(start_paused = true)]
async fn listing_that_outlasts_the_timeout_is_continued() {
    let archive = Archive::create_in_memory();
    let ids = upload_chain(&archive, 20, 1);
    let partition = open_unsorted_partition(&archive, |_, _| false);
    let list_objects =
        || tokio::time::timeout(TASK_TIMEOUT, partition.list_pruned_objects(ids[19], 100));
    assert!(list_objects().await.is_err() && list_objects().await.is_err());
    assert_eq!(list_objects().await.unwrap().unwrap(), ids);

    // The chain grows while a listing runs.
    assert!(list_objects().await.is_err());
    let ids = upload_chain(&archive, 50, 1);
    assert_eq!(
        partition.list_pruned_objects(ids[49], 200).await.unwrap(),
        ids
    );
}

#[tokio::test(start_paused = true)]
async fn listing_is_continued_after_each_failed_request() {
    let archive = Archive::create_in_memory();
    let ids = upload_chain(&archive, 50, 1);
    let partition = open_unsorted_partition(&archive, |number, _| number % 5 == 0);
    let list_objects = || partition.list_pruned_objects(ids[49], 200);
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
    let list_objects = || partition.list_pruned_objects(ids[2], 200);
    for _ in 0..MAX_FAILURE_COUNT {
        list_objects().await.unwrap_err();
    }
    assert_eq!(list_objects().await.unwrap(), ids);
}

#[test]
fn every_truncation_is_detected() {
    let (id, object) = object::encode_object(Vec::new(), vec![create_page(0, 1)]);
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
        archive.upload_object(
            ARCHIVE_ID,
            0,
            previous,
            first_epoch,
            vec![create_page(2, 1)],
        )
    };
    assert!(matches!(
        finish_task(upload(2)),
        Err(ArchiveError::MissingHead(_))
    ));
    assert!(finish_task(upload(3)).is_ok());
}

#[test]
fn every_changed_byte_is_detected() {
    let pages = vec![create_page(0, 1)];
    let (id, object) = object::encode_object(Vec::new(), pages);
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
