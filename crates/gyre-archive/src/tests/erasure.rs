//! Erasures, and the deletion of objects outside the committed chain.

use super::*;
use crate::faulty_store::{FaultyStore, PlannedFault, StoreFault};
use crate::in_place_erasure::erase_in_place;

/// Returns the epochs of the seals in all pages and remainders that the store holds.
fn decode_stored_seals(archive: &Archive) -> Vec<Epoch> {
    let objects = archive.store.list(Some(&"partition-0".into()));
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
    let objects = block_on(objects.try_collect::<Vec<_>>()).unwrap();
    let mut epochs = Vec::from_iter(objects.into_iter().flat_map(decode_object));
    epochs.sort_unstable();
    epochs
}

/// Returns two pages with the three epochs from `epoch` on, and the next three.
fn create_long_pages(epoch: Epoch) -> Vec<ArchivePage> {
    let create_long_page = |epoch| ArchivePage {
        end: create_page(epoch + 2, 1).end,
        bytes: [0, 1, 2]
            .map(|index| create_page(epoch + index, 1).bytes)
            .concat(),
        ..create_page(epoch, 1)
    };
    [epoch, epoch + 3].map(create_long_page).into()
}

/// Uploads three objects with the epochs `0..18`.
fn upload_long_chain(archive: &Archive) -> Vec<ObjectId> {
    let mut ids = Vec::new();
    for epoch in [0, 6, 12] {
        let scope = create_scope(ids.last().copied(), 0);
        ids.push(upload_pages(archive, scope, create_long_pages(epoch)).unwrap());
    }
    ids
}

fn create_chain_scope(chain: ArchiveChain, first_epoch: Epoch) -> UpdateScope {
    UpdateScope {
        chain: Some(chain),
        ..create_scope(None, first_epoch)
    }
}

/// Stores the replacement for an erasure before `first_epoch`, and commits it to `chain`.
fn replace_first_object(
    archive: &Archive,
    chain: &mut ArchiveChain,
    first_epoch: Epoch,
) -> Result<(), ArchiveError> {
    let task = archive.prepare_erasure(create_chain_scope(*chain, first_epoch));
    if let FreshObject::Replacement(id) = finish_task(task)?.0 {
        chain.replacement = Some(id);
    }
    Ok(())
}

fn erase_records(
    archive: &Archive,
    chain: &mut ArchiveChain,
    first_epoch: Epoch,
) -> Result<u64, ArchiveError> {
    replace_first_object(archive, chain, first_epoch)?;
    finish_task(archive.finish_erasure(create_chain_scope(*chain, first_epoch)))
}

/// Checks that the store has exactly the records of the epochs `first_epoch..end_epoch`.
fn assert_erased(archive: &Archive, chain: ArchiveChain, first_epoch: Epoch, end_epoch: Epoch) {
    let expected = Vec::from_iter(first_epoch.saturating_sub(1)..end_epoch);
    assert_eq!(decode_stored_seals(archive), expected);
    for epoch in 0..end_epoch {
        // The read of epoch 0 needs no seal.
        match (
            read_chain_seal(archive, chain, epoch),
            epoch >= first_epoch || first_epoch == 1,
        ) {
            (Ok(1), true) | (Err(ArchiveError::Missing(_)), false) => {}
            outcome => panic!("epoch {epoch} of those from {first_epoch} gave {outcome:?}"),
        }
    }
}

fn iterate_epoch_pairs() -> impl Iterator<Item = (Epoch, Epoch)> {
    (0..19).flat_map(|first| (0..19).map(move |second| (first, second)))
}

#[test]
fn erasure_leaves_exactly_the_records_that_later_epochs_need() {
    for (first_request, second_request) in iterate_epoch_pairs() {
        let archive = Archive::create_in_memory();
        let (mut chain, mut first_epoch) = (create_chain(upload_long_chain(&archive)[2]), 0);
        for epoch in [first_request, second_request] {
            erase_records(&archive, &mut chain, epoch).unwrap();
            first_epoch = epoch.max(first_epoch);
            assert_erased(&archive, chain, first_epoch, 18);
        }
        let scope = create_chain_scope(chain, first_epoch);
        chain.head = upload_pages(&archive, scope, create_long_pages(18)).unwrap();
        assert_erased(&archive, chain, first_epoch, 24);
    }
}

#[test]
fn objects_that_release_0_4_has_erased_in_place_are_read_and_replaced() {
    for (first_epoch, second_epoch) in
        iterate_epoch_pairs().filter(|(first, second)| first <= second)
    {
        let (archive, mut hashes, mut ids) = (Archive::create_in_memory(), vec![0, 0], Vec::new());
        for epoch in [0, 6, 12] {
            let (id, bytes) = object::encode_object(None, &hashes, &create_long_pages(epoch));
            put_object(&archive, id, bytes);
            hashes.insert(0, id.hash);
            ids.push(id);
        }
        let mut chain = create_chain(ids[2]);
        prune_objects(&archive, chain.head, first_epoch);
        let id = *ids.iter().find(|id| id.end.epoch >= first_epoch).unwrap();
        let path = archive.get_partition(0).build_path(id);
        block_on(erase_in_place(&*archive.store, &path, id, first_epoch)).unwrap();
        assert_erased(&archive, chain, first_epoch, 18);
        erase_records(&archive, &mut chain, second_epoch).unwrap();
        assert_erased(&archive, chain, second_epoch, 18);
    }
}

#[test]
fn no_single_fault_of_the_store_loses_a_record_or_fakes_an_erasure() {
    for kind in StoreFault::ALL {
        let mut fault_count = 0;
        let cases = (0..12).flat_map(|count| (0..210).map(move |position| (count, position)));
        for (skipped_count, position) in cases {
            let store = Arc::<FaultyStore>::default();
            let archive = store.open_archive();
            let mut chain = create_chain(upload_long_chain(&archive)[2]);
            let fault = PlannedFault {
                kind,
                skipped_count,
                position,
            };
            store.plan_fault(Some(fault));
            let result = erase_records(&archive, &mut chain, 8);
            if store.plan_fault(None).is_some() {
                continue;
            }
            fault_count += 1;
            if result.is_ok() {
                assert_eq!(decode_stored_seals(&archive)[0], 7, "{fault:?}");
            }
            store.complete_late_requests();
            let archive = store.open_archive();
            for epoch in 8..18 {
                let result = read_chain_seal(&archive, chain, epoch);
                assert!(
                    result.is_ok(),
                    "epoch {epoch} gave {result:?} after {fault:?}"
                );
            }
            // A corrupt directory hides whose object it is, so only the operator may delete that.
            match erase_records(&archive, &mut chain, 8) {
                Err(ArchiveError::Corrupt(_)) if kind == StoreFault::LateCorruptWrite => {}
                result => {
                    assert!(result.is_ok(), "{result:?} after {fault:?}");
                    assert_eq!(decode_stored_seals(&archive)[0], 7, "{fault:?}");
                    assert!((8..18).all(|epoch| read_chain_seal(&archive, chain, epoch).is_ok()));
                }
            }
        }
        assert!(fault_count > 0, "{kind:?} never happened");
    }
}

#[test]
fn replaced_object_stays_while_its_replacement_is_damaged() {
    let archive = Archive::create_in_memory();
    let mut chain = create_chain(upload_long_chain(&archive)[2]);
    replace_first_object(&archive, &mut chain, 8).unwrap();
    let replacement = chain.replacement.unwrap();
    let mut bytes = delete_object(&archive, replacement);
    *bytes.last_mut().unwrap() ^= 1;
    put_object(&archive, replacement, bytes);
    let result = finish_task(archive.prune_objects(create_chain_scope(chain, 8)));
    assert!(matches!(result, Err(ArchiveError::Corrupt(_))));
    assert!((8..18).all(|epoch| read_seal(&archive, chain.head, epoch).is_ok()));
}

#[test]
fn deposed_leader_deletes_nothing_that_its_successor_has_committed() {
    for first_epoch in [8, 14, 20] {
        let archive = Archive::create_in_memory();
        let mut chain = create_chain(upload_long_chain(&archive)[2]);
        let stale_scope = create_chain_scope(chain, first_epoch + 2);
        let scope = create_chain_scope(chain, 0);
        chain.head = upload_pages(&archive, scope, create_long_pages(18)).unwrap();
        erase_records(&archive, &mut chain, first_epoch).unwrap();
        finish_task(archive.prune_objects(stale_scope)).unwrap();
        assert_erased(&archive, chain, first_epoch, 24);
    }
}

#[test]
fn objects_before_a_gap_in_the_chain_are_not_taken_for_abandoned_uploads() {
    let archive = Archive::create_in_memory();
    let ids = upload_long_chain(&archive);
    let objects = [1, 2].map(|index| (ids[index], delete_object(&archive, ids[index])));
    assert_eq!(prune_objects(&archive, ids[2], 3), 0);
    for (id, bytes) in objects {
        put_object(&archive, id, bytes);
    }
    assert!((0..18).all(|epoch| read_seal(&archive, ids[2], epoch).is_ok()));
}

#[test]
fn upload_that_arrives_after_its_erasure_is_deleted() {
    for first_epoch in 2..19 {
        let archive = Archive::create_in_memory();
        let ids = upload_long_chain(&archive);
        let objects = Vec::from_iter(ids.iter().map(|&id| (id, delete_object(&archive, id))));
        let store_objects = |objects: &[(ObjectId, Vec<u8>)]| {
            (objects.iter()).for_each(|(id, bytes)| put_object(&archive, *id, bytes.clone()));
        };
        store_objects(&objects);
        let mut chain = create_chain(ids[2]);
        erase_records(&archive, &mut chain, first_epoch).unwrap();
        for object in objects.chunks(1) {
            store_objects(object);
            finish_task(archive.prune_objects(create_chain_scope(chain, first_epoch))).unwrap();
            assert_erased(&archive, chain, first_epoch, 18);
        }
    }
}

#[test]
fn abandoned_upload_is_deleted_once_it_has_a_pruned_record() {
    for (previous_index, first_epoch) in [(None, 3), (Some(0), 5), (Some(3), 10)] {
        let archive = Archive::create_in_memory();
        let ids = upload_chain(&archive, 4, 1);
        let previous = previous_index.map(|index| ids[index]);
        let epoch = previous.map_or(0, |id: ObjectId| id.end.epoch);
        upload_pages(
            &archive,
            create_scope(previous, 0),
            create_long_pages(epoch),
        )
        .unwrap();
        assert_eq!(prune_objects(&archive, ids[3], 1), 0);
        let mut chain = create_chain(ids[3]);
        erase_records(&archive, &mut chain, first_epoch).unwrap();
        assert_erased(&archive, chain, first_epoch, 8);
    }
}

#[test]
fn erasure_names_the_objects_of_other_histories() {
    let archive = Archive::create_in_memory();
    let other_id = upload_history(&archive, ArchiveId(7), 1, 1)[0];
    let mut chain = create_chain(upload_chain(&archive, 3, 2)[2]);
    let result = erase_records(&archive, &mut chain, 4);
    let other_name = object::format_name(other_id);
    assert!(matches!(result, Err(ArchiveError::Unowned(name)) if name.ends_with(&other_name)));
    assert_eq!(decode_stored_seals(&archive), [0, 1, 3, 4, 5]);
}

#[test]
fn copy_from_before_an_erasure_gets_no_id() {
    let store = Arc::<FaultyStore>::default();
    let archive = store.open_archive();
    let mut chain = create_chain(upload_long_chain(&archive)[2]);
    let copy = Arc::new(store.copy_objects()).open_archive();
    erase_records(&archive, &mut chain, 8).unwrap();
    let store_id = |archive: &Archive| finish_task(archive.store_id(ArchiveId(7), [(0, chain)], 8));
    assert!(matches!(store_id(&copy), Err(ArchiveError::MissingHead(_))));
    store_id(&archive).unwrap();
}
