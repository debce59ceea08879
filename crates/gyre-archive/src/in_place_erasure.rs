//! The erasure of release 0.4.0, for tests that need its objects or its loss of data.

use gyre_fs::frame::append_frame_with;
use gyre_log::Epoch;
use gyre_log::partition::ObjectId;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::ArchiveError;
use crate::object::{Remainder, decode_directory, format_name};

/// Overwrites the object `id` at `path` with its erased form.
pub(crate) async fn erase_in_place(
    store: &dyn ObjectStore,
    path: &Path,
    id: ObjectId,
    first_epoch: Epoch,
) -> Result<(), ArchiveError> {
    let mut object = Vec::from(store.get(path).await?.bytes().await?);
    if erase_pruned_commands(id, &mut object, first_epoch)? {
        store.put(path, object.into()).await?;
    }
    Ok(())
}

/// Erases the commands that no read from `first_epoch` on needs from `object`, which is the whole object `id`
/// and ends after them. Returns whether it had any.
fn erase_pruned_commands(
    id: ObjectId,
    object: &mut Vec<u8>,
    first_epoch: Epoch,
) -> Result<bool, ArchiveError> {
    let create_error = || ArchiveError::Corrupt(format_name(id));
    let directory = decode_directory(id, object)?;
    let end_offset = directory.get_end_offset() as usize;
    let remainder = directory.decode_remainder(object.get(end_offset..).ok_or_else(create_error)?);
    let entry = (directory.entries.iter()).find(|entry| entry.end.epoch >= first_epoch);
    let entry = entry.ok_or_else(create_error)?;
    let byte_range = entry.byte_range.start as usize..entry.byte_range.end as usize;
    let (mut page, has_earlier_pages) = match remainder {
        Some(page) if page.end.index >= entry.end.index => (page, false),
        _ => (
            (entry.decode_page(&object[byte_range.clone()])).ok_or_else(create_error)?,
            entry.first_index > directory.entries[0].first_index,
        ),
    };
    if !page.remove_pruned_commands(first_epoch)? && !has_earlier_pages {
        return Ok(false);
    }
    let remainder = Remainder {
        page_hash: entry.hash,
        first_index: page.first_index,
        compressed_bytes: lz4_flex::block::compress_prepend_size(&page.bytes),
    };
    object.truncate(end_offset);
    object[directory.entries[0].byte_range.start as usize..byte_range.end].fill(0);
    append_frame_with(object, |buffer| {
        postcard::to_extend(&remainder, buffer).expect("serializing to a Vec cannot fail");
    });
    Ok(true)
}
