//! The innermost loops of the sums and the codec, for processors with AVX-512 and VBMI2.
//!
//! Each function has a portable equivalent at its only call, and produces the same output.
//! See `journal/rank-instructions.md`.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::change_sums::prefetch_later_group;
use super::changes::Change;
use super::chunk::{CHUNK_LENGTH, Layout, PADDED_LENGTH};

/// Returns whether the processor can run the functions of this module.
pub(super) fn detect_features() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// The number of each 16-bit lane.
const LANE_NUMBERS: [u16; 32] = {
    let (mut numbers, mut lane) = ([0; 32], 0);
    while lane < numbers.len() {
        numbers[lane] = lane as u16;
        lane += 1;
    }
    numbers
};

/// The lowest bit of each byte of a word.
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// Returns the first bytes of `elements` as a value of any type.
#[inline(always)]
fn read_bytes<V: Pod, T: Pod>(elements: &[T]) -> V {
    pod_read_unaligned(&cast_slice(elements)[..size_of::<V>()])
}

/// Overwrites the first bytes of `elements` with those of `value`.
#[inline(always)]
fn write_bytes<V: Pod, T: Pod>(elements: &mut [T], value: V) {
    cast_slice_mut(elements)[..size_of::<V>()].copy_from_slice(bytemuck::bytes_of(&value));
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
fn load<T: Pod>(elements: &[T]) -> __m512i {
    // SAFETY: Any 64 bytes are a valid vector.
    unsafe { std::mem::transmute(read_bytes::<[u64; 8], T>(elements)) }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
fn store<T: Pod>(elements: &mut [T], vector: __m512i) {
    // SAFETY: Any 64 bytes are valid integers.
    write_bytes(elements, unsafe {
        std::mem::transmute::<__m512i, [u64; 8]>(vector)
    });
}

/// Replaces each of `counts`, whose length must be a multiple of 16, by the sum of those before it.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn accumulate_counts(counts: &mut [u32]) {
    let (zeros, mut totals) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for group in counts.as_chunks_mut::<16>().0 {
        let counts = load(group);
        let sums = _mm512_add_epi32(counts, _mm512_alignr_epi32::<15>(counts, zeros));
        let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zeros));
        let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zeros));
        let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zeros));
        store(
            group,
            _mm512_add_epi32(_mm512_sub_epi32(sums, counts), totals),
        );
        totals = _mm512_add_epi32(
            totals,
            _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums),
        );
    }
}

/// Moves the nonzero `sums` of the groups of 64 in `flag_bits` to `values`, stores their positions in
/// `offsets`, and returns their number.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn take_sums(
    sums: &mut [i16],
    mut flag_bits: u64,
    offsets: &mut [u16; 4096],
    values: &mut [i16; 4096],
) -> usize {
    let mut length = 0;
    while flag_bits != 0 {
        let start = flag_bits.trailing_zeros() as usize * 64;
        flag_bits &= flag_bits - 1;
        prefetch_later_group(sums, start);
        for start in [start, start + 32] {
            let vector = load(&sums[start..]);
            let nonzero_bits = _mm512_test_epi16_mask(vector, vector);
            let positions = _mm512_add_epi16(load(&LANE_NUMBERS), _mm512_set1_epi16(start as i16));
            store(
                &mut offsets[length..],
                _mm512_maskz_compress_epi16(nonzero_bits, positions),
            );
            store(
                &mut values[length..],
                _mm512_maskz_compress_epi16(nonzero_bits, vector),
            );
            store(&mut sums[start..], _mm512_setzero_si512());
            length += nonzero_bits.count_ones() as usize;
        }
    }
    length
}

/// Adds groups of `changes` to the arrays of an encoder that has `length` finished sums, until it
/// has at least [`CHUNK_LENGTH`]. Removes those changes, and returns the new length.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn combine_changes(
    changes: &mut &[Change],
    indexes: &mut [u32; PADDED_LENGTH],
    differences: &mut [i64; PADDED_LENGTH],
    mut length: usize,
) -> usize {
    let index_lanes = _mm512_setr_epi32(0, 3, 6, 9, 12, 15, 18, 21, 0, 0, 0, 0, 0, 0, 0, 0);
    let difference_lanes =
        _mm512_setr_epi32(1, 2, 4, 5, 7, 8, 10, 11, 13, 14, 16, 17, 19, 20, 22, 23);
    let zeros = _mm512_setzero_si512();
    // Each lane has the newest index, and its sum so far.
    let mut newest_index = _mm256_set1_epi32(indexes[length] as i32);
    let mut newest_sum = _mm512_set1_epi64(differences[length]);
    while length < CHUNK_LENGTH && !changes.is_empty() {
        let count = changes.len().min(8);
        // The last group is padded with differences of 0 at its last index.
        let mut padded_group;
        let group = match changes.first_chunk::<8>() {
            Some(group) => group,
            None => {
                padded_group = [Change {
                    difference: 0,
                    ..changes[count - 1]
                }; 8];
                padded_group[..count].copy_from_slice(changes);
                &padded_group
            }
        };
        *changes = &changes[count..];
        let words: &[u32] = cast_slice(group);
        let (low, high) = (
            load(words),
            _mm512_castsi256_si512(read_bytes(&words[16..])),
        );
        let group_indexes =
            _mm512_castsi512_si256(_mm512_permutex2var_epi32(low, index_lanes, high));
        let previous_indexes = _mm256_alignr_epi32::<7>(group_indexes, newest_index);
        let new_bits = _mm256_cmpneq_epi32_mask(group_indexes, previous_indexes);

        // Prefix sums that start again at each new index.
        let (mut sums, mut bits) = (
            _mm512_permutex2var_epi32(low, difference_lanes, high),
            !new_bits,
        );
        sums = _mm512_mask_add_epi64(sums, bits, sums, _mm512_alignr_epi64::<7>(sums, zeros));
        bits &= bits << 1;
        sums = _mm512_mask_add_epi64(sums, bits, sums, _mm512_alignr_epi64::<6>(sums, zeros));
        bits &= bits << 2;
        sums = _mm512_mask_add_epi64(sums, bits, sums, _mm512_alignr_epi64::<4>(sums, zeros));
        sums = _mm512_mask_add_epi64(sums, !new_bits & new_bits.wrapping_sub(1), sums, newest_sum);

        let previous_sums = _mm512_alignr_epi64::<7>(sums, newest_sum);
        let finished_bits = _mm512_mask_test_epi64_mask(new_bits, previous_sums, previous_sums);
        write_bytes(
            &mut indexes[length..],
            _mm256_maskz_compress_epi32(finished_bits, previous_indexes),
        );
        store(
            &mut differences[length..],
            _mm512_maskz_compress_epi64(finished_bits, previous_sums),
        );
        length += finished_bits.count_ones() as usize;
        newest_index = _mm256_set1_epi32(group[7].index as i32);
        newest_sum = _mm512_permutexvar_epi64(_mm512_set1_epi64(7), sums);
    }
    indexes[length] = _mm256_cvtsi256_si32(newest_index) as u32;
    differences[length] = _mm_cvtsi128_si64(_mm512_castsi512_si128(newest_sum));
    length
}

/// Returns a bit for each of the first `length` of `differences` that is negative, and one for
/// each whose magnitude exceeds 1. Later bits have any value.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn classify_differences(
    differences: &[i64; PADDED_LENGTH],
    length: usize,
) -> [[u8; CHUNK_LENGTH / 8]; 2] {
    let [mut negative_bits, mut large_bits] = [[0; CHUNK_LENGTH / 8]; 2];
    for number in 0..length.min(CHUNK_LENGTH).div_ceil(8) {
        let differences = load(&differences[8 * number..]);
        negative_bits[number] = _mm512_movepi64_mask(differences);
        large_bits[number] =
            _mm512_cmpgt_epu64_mask(_mm512_abs_epi64(differences), _mm512_set1_epi64(1));
    }
    [negative_bits, large_bits]
}

/// Stores the tags and the planes of `offsets` and `differences` in `low_bytes`, which is padded.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn pack_low_bits(
    layout: Layout,
    offsets: &[u32; PADDED_LENGTH],
    differences: &[i64; PADDED_LENGTH],
    low_bytes: &mut [u8],
) {
    let (length, tag_width) = (layout.length.min(CHUNK_LENGTH), layout.get_tag_width());
    let tag_mask = LOW_BITS * ((1 << tag_width) - 1);
    let plane_shift = _mm512_set1_epi32(8 * layout.get_plane_count() as i32);
    let sign_shift = _mm512_set1_epi32(layout.sign_bits as i32);
    for start in (0..length).step_by(16) {
        let tags = _mm512_sllv_epi32(
            _mm512_srlv_epi32(load(&offsets[start..]), plane_shift),
            sign_shift,
        );
        let negative_bits = _mm512_kunpackb(
            _mm512_movepi64_mask(load(&differences[start + 8..])).into(),
            _mm512_movepi64_mask(load(&differences[start..])).into(),
        );
        let tags = _mm512_mask_or_epi32(tags, negative_bits, tags, _mm512_set1_epi32(1));
        let tags = _mm512_maskz_cvtepi32_epi8(
            _bzhi_u32(u32::MAX, (length - start).min(16) as u32) as u16,
            tags,
        );
        let [low, high]: [u64; 2] = bytemuck::cast(tags);
        let bytes = &mut low_bytes[start / 8 * tag_width..];
        write_bytes(bytes, _pext_u64(low, tag_mask));
        write_bytes(&mut bytes[tag_width..], _pext_u64(high, tag_mask));
    }
    for plane in 0..layout.get_plane_count() {
        let (bytes, shift) = (
            &mut low_bytes[layout.find_plane(plane)..],
            _mm512_set1_epi32(8 * plane as i32),
        );
        for start in (0..length).step_by(16) {
            write_bytes(
                &mut bytes[start..],
                _mm512_cvtepi32_epi8(_mm512_srlv_epi32(load(&offsets[start..]), shift)),
            );
        }
    }
}

/// Stores the number of zeros below each set bit of `bitmap`, which is padded with zeros to a
/// multiple of 4 bytes, in `high_parts`, and returns the number of set bits.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn list_high_parts(bitmap: &[u8], high_parts: &mut [u16; CHUNK_LENGTH + 32]) -> usize {
    let (mut count, lane_numbers) = (0, load(&LANE_NUMBERS));
    for (number, &bytes) in bitmap.as_chunks().0.iter().enumerate() {
        let bits = u32::from_le_bytes(bytes);
        let zero_counts = _mm512_sub_epi16(
            _mm512_maskz_compress_epi16(bits, lane_numbers),
            lane_numbers,
        );
        let earlier_count = _mm512_set1_epi16((32 * number - count) as i16);
        store(
            &mut high_parts[count.min(CHUNK_LENGTH)..],
            _mm512_add_epi16(zero_counts, earlier_count),
        );
        count += bits.count_ones() as usize;
    }
    count
}

/// Computes `indexes`, and `differences` of magnitude 1, from `high_parts` and the padded `low_bytes`.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub(super) fn unpack_low_bits(
    layout: Layout,
    high_parts: &[u16; CHUNK_LENGTH + 32],
    low_bytes: &[u8],
    indexes: &mut [u32; PADDED_LENGTH],
    differences: &mut [i64; PADDED_LENGTH],
) {
    let (length, tag_width) = (layout.length.min(CHUNK_LENGTH), layout.get_tag_width());
    let tag_mask = LOW_BITS * ((1 << tag_width) - 1);
    let [base_index, high_shift, sign_shift, plane_shift] = [
        _mm512_set1_epi32(layout.base_index as i32),
        _mm512_set1_epi32(layout.low_bit_count as i32),
        _mm512_set1_epi32(layout.sign_bits as i32),
        _mm512_set1_epi32(8 * layout.get_plane_count() as i32),
    ];
    let (positive, negative) = (_mm512_set1_epi64(1), _mm512_set1_epi64(-1));
    for start in (0..length).step_by(16) {
        let bytes = &low_bytes[start / 8 * tag_width..];
        let words = [
            _pdep_u64(read_bytes(bytes), tag_mask),
            _pdep_u64(read_bytes(&bytes[tag_width..]), tag_mask),
        ];
        let tags = _mm512_cvtepu8_epi32(bytemuck::cast(words));
        let high_parts = _mm512_cvtepu16_epi32(read_bytes(&high_parts[start..]));
        let sums = _mm512_add_epi32(_mm512_sllv_epi32(high_parts, high_shift), base_index);
        let tag_bits = _mm512_sllv_epi32(_mm512_srlv_epi32(tags, sign_shift), plane_shift);
        store(&mut indexes[start..], _mm512_add_epi32(sums, tag_bits));
        let negative_bits = _mm512_test_epi32_mask(tags, sign_shift);
        store(
            &mut differences[start..],
            _mm512_mask_blend_epi64(negative_bits as u8, positive, negative),
        );
        store(
            &mut differences[start + 8..],
            _mm512_mask_blend_epi64((negative_bits >> 8) as u8, positive, negative),
        );
    }
    for plane in 0..layout.get_plane_count() {
        let (bytes, shift) = (
            &low_bytes[layout.find_plane(plane)..],
            _mm512_set1_epi32(8 * plane as i32),
        );
        for start in (0..length).step_by(16) {
            let bits = _mm512_sllv_epi32(_mm512_cvtepu8_epi32(read_bytes(&bytes[start..])), shift);
            let sums = _mm512_add_epi32(load(&indexes[start..]), bits);
            store(&mut indexes[start..], sums);
        }
    }
}
