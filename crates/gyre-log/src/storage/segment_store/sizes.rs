//! Measures the disk space of a store without opening each file more than once.

use std::collections::VecDeque;

use super::{SegmentStore, build_segment_path};

/// The most files that one measurement opens. A long history has tens of thousands.
const MAX_OPENED_FILE_COUNT: usize = 64;

/// The lengths of the oldest closed segments.
#[derive(Default)]
pub(super) struct SegmentSizes {
    /// The first index and the length of each.
    lengths: VecDeque<(u64, u64)>,
    total_bytes: u64,
}

impl SegmentStore {
    /// Returns the length of the measured segments that end before `index`.
    pub fn count_bytes_before(&self, index: u64) -> u64 {
        let lengths = &self.sizes.lengths;
        let started_count = lengths.partition_point(|&(first_index, _)| first_index <= index);
        (lengths.iter().take(started_count.saturating_sub(1)))
            .map(|&(_, length)| length)
            .sum()
    }

    /// Returns the length of all segments. Those that it has yet to open count as average ones.
    pub fn measure_bytes(&mut self) -> u64 {
        let last_segment = self.get_written_extent().manifest.last_segment;
        let closed_segments = self.segments.split_last().map_or(&[][..], |it| it.1);
        let SegmentSizes {
            lengths,
            total_bytes,
        } = &mut self.sizes;
        let is_removed = |it: &mut (u64, u64)| closed_segments.binary_search(&it.0).is_err();
        while let Some((_, length)) =
            (lengths.pop_front_if(is_removed)).or_else(|| lengths.pop_back_if(is_removed))
        {
            *total_bytes -= length;
        }
        for &first_index in (closed_segments.iter().skip(lengths.len())).take(MAX_OPENED_FILE_COUNT)
        {
            let path = build_segment_path(&self.directory, first_index);
            // The scrub reports an unreadable file.
            let length = (self.file_system.open_file(&path))
                .and_then(|file| file.get_length())
                .unwrap_or(0);
            lengths.push_back((first_index, length));
            *total_bytes += length;
        }
        let mean_length = total_bytes.checked_div(lengths.len() as u64).unwrap_or(0);
        let unopened_count = closed_segments.len().saturating_sub(lengths.len()) as u64;
        *total_bytes + mean_length * unopened_count + last_segment.map_or(0, |it| it.length)
    }
}
