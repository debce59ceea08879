//! Sorting by a 32-bit key without comparisons, whose branches are unpredictable.

/// Shorter lists are sorted by comparisons.
const MIN_LENGTH: usize = 192;

/// The counters and the write positions of a digit of this width fit in the second-level cache.
const MAX_DIGIT_BITS: u32 = 12;

/// Sorts `elements` by `get_key`. Equal keys keep their order.
pub fn sort_by_radix<T: Copy>(elements: &mut Vec<T>, get_key: impl Fn(&T) -> u32) {
    sort_with_buffer(elements, &mut Vec::new(), get_key);
}

/// Like [`sort_by_radix`], with `buffer` as working memory. The two may exchange their allocations.
pub fn sort_with_buffer<T: Copy>(
    elements: &mut Vec<T>,
    buffer: &mut Vec<T>,
    get_key: impl Fn(&T) -> u32,
) {
    if elements.len() < MIN_LENGTH {
        return elements.sort_by_key(get_key);
    }
    if elements.is_sorted_by_key(&get_key) {
        return;
    }
    let key_union = elements.iter().fold(0, |union, it| union | get_key(it));
    let key_bits = key_union.ilog2() + 1;
    let pass_count = key_bits.div_ceil(MAX_DIGIT_BITS.min(elements.len().ilog2() + 1));
    let digit_bits = key_bits.div_ceil(pass_count);
    buffer.resize(elements.len(), elements[0]);
    let mut positions = vec![0_u32; 1 << digit_bits];
    let digit_mask = positions.len() - 1;
    for shift in (0..key_bits).step_by(digit_bits as usize) {
        let get_digit = |element: &T| (get_key(element) >> shift) as usize & digit_mask;
        positions.fill(0);
        elements.iter().for_each(|it| positions[get_digit(it)] += 1);
        let mut start = 0;
        for count in &mut positions {
            start += std::mem::replace(count, start);
        }
        let destination = &mut buffer[..];
        for element in &*elements {
            let position = &mut positions[get_digit(element)];
            destination[std::mem::replace(position, *position + 1) as usize] = *element;
        }
        std::mem::swap(elements, buffer);
    }
}
