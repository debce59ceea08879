//! Entry points that let a fuzzer reach this crate's decoders. They ignore all errors.

use std::path::Path;

use gyre_fs::frame::append_frame;
use gyre_fs::{FileSystem, SimulatedFileSystem};

use super::segment::{SegmentReader, encode_segment_header};
use super::wal::format::encode_first_frame;
use super::{LogOwner, SegmentOwner, Wal, replay_records};
use crate::partition::{ArchivePage, LogPosition, RecordRange};

fn create_disk(name: &str, bytes: &[u8]) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new(0);
    let file = disk.create_file(Path::new(name)).unwrap();
    file.write_all_at(bytes, 0).unwrap();
    disk
}

/// Replays a write-ahead log whose file is `data`, and one whose checkpoint holds `data`.
pub fn replay_wal(data: &[u8]) {
    let (owner, directory) = (LogOwner::default(), Path::new(""));
    let frame = encode_first_frame(1, &owner.build_wal_owner(directory), |buffer| {
        buffer.extend_from_slice(data)
    });
    for bytes in [data, &frame] {
        if let Ok((_, contents)) = Wal::open(&create_disk("wal-0", bytes), directory, &owner, 0) {
            _ = contents.records.map(replay_records);
        }
    }
}

/// Reads a segment whose blocks are `data`, and one whose descriptor and body are parts of `data`.
pub fn read_segment(data: &[u8]) {
    let mut header = Vec::new();
    encode_segment_header(&mut header, &SegmentOwner::default());
    let mut framed = header.clone();
    let (descriptor, body) = data.split_at(data.len().min(13));
    append_frame(&mut framed, descriptor);
    append_frame(&mut framed, body);
    for bytes in [[&header, data].concat(), framed] {
        let disk = create_disk("segment", &bytes);
        let mut reader =
            SegmentReader::open(&disk, "segment".into(), &SegmentOwner::default()).unwrap();
        for index in [1, 0, 300, u64::MAX] {
            _ = reader.read_block(index, u64::MAX);
        }
    }
}

/// Reads an archived page whose commands are `data`.
pub fn read_archive_page(data: &[u8]) {
    for cursor in [None, Some(3)] {
        let page = ArchivePage {
            first_index: 0,
            end: LogPosition::default(),
            bytes: data.to_vec(),
        };
        _ = page.read_records(RecordRange {
            from_epoch: 2,
            to_epoch: 5,
            cursor,
            is_blocking: false,
            is_raw: false,
            omits_batches: false,
        });
    }
}
