//! Sorting by small integer keys in linear time.

/// Shorter lists are sorted by comparison.
const MIN_LENGTH: usize = 48;
/// The counters of a digit, and one cache line per counter, stay in the cache.
const MAX_DIGIT_BITS: u32 = 11;

/// Sorts `entries` by their keys, which must be less than `key_count`. Equal keys end in any order.
pub(super) fn sort_by_key<V: Copy + Default>(entries: &mut Vec<(u64, V)>, key_count: u64) {
    if entries.len() < MIN_LENGTH {
        return entries.sort_unstable_by_key(|&(key, _)| key);
    }
    // A pass with more counters than entries would spend its time on the counters.
    let key_bits = key_count.next_power_of_two().ilog2().max(1);
    let pass_count = key_bits.div_ceil((entries.len().ilog2() + 1).min(MAX_DIGIT_BITS));
    let digit_bits = key_bits.div_ceil(pass_count);
    let mut offsets = vec![0_u32; 1 << digit_bits];
    let mut sorted = vec![(0, V::default()); entries.len()];
    for shift in (0..key_bits).step_by(digit_bits as usize) {
        let digit_mask = offsets.len() - 1;
        let get_digit = |key: u64| (key >> shift) as usize & digit_mask;
        offsets.fill(0);
        for &(key, _) in &*entries {
            offsets[get_digit(key)] += 1;
        }
        let mut total = 0;
        for offset in &mut offsets {
            total += std::mem::replace(offset, total);
        }
        for &entry in &*entries {
            let offset = &mut offsets[get_digit(entry.0)];
            sorted[*offset as usize] = entry;
            *offset += 1;
        }
        std::mem::swap(entries, &mut sorted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_and_key_width_is_sorted() {
        for length in [0, MIN_LENGTH - 1, MIN_LENGTH, 700, 5_000] {
            for key_count in [1, 2, 1_000, 1 << 22, (1 << 45) + 1] {
                let generate_entry = |index: usize| {
                    (
                        (index as u64).wrapping_mul(0x9E37_79B9_7F4A) % key_count,
                        index,
                    )
                };
                let mut entries: Vec<_> = (0..length).map(generate_entry).collect();
                let mut expected = entries.clone();
                expected.sort_unstable();
                sort_by_key(&mut entries, key_count);
                assert!(entries.is_sorted_by_key(|&(key, _)| key));
                entries.sort_unstable();
                assert_eq!(entries, expected);
            }
        }
    }
}
