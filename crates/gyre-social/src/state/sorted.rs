//! Operations on ascending lists, which copy whole runs between the changes.

/// Returns how many of `length` positions from 0 satisfy `is_counted`, which holds for a prefix.
///
/// The exponential search costs the logarithm of the result. A merge of many changes then reads the
/// list in order, where a binary search per change would miss the cache at every step.
#[inline]
fn count_prefix(length: usize, is_counted: impl Fn(usize) -> bool) -> usize {
    let (mut count, mut step) = (0, 16);
    while count + step <= length && is_counted(count + step - 1) {
        count += step;
        step *= 2;
    }
    while step > 1 {
        step /= 2;
        if count + step <= length && is_counted(count + step - 1) {
            count += step;
        }
    }
    count
}

/// Returns the number of elements of `list` below `bound`.
#[inline]
fn count_below<T: Copy + Ord>(list: &[T], bound: T) -> usize {
    count_prefix(list.len(), |position| list[position] < bound)
}

/// Advances `list` past its elements below `vertex`, and returns whether it contains `vertex`.
#[inline]
pub fn seek_vertex<T: Copy + Ord>(list: &mut &[T], vertex: T) -> bool {
    *list = &list[count_below(list, vertex)..];
    list.first() == Some(&vertex)
}

/// Moves the elements of `list` that are not in `removed` to its front.
pub fn remove_sorted<T: Copy + Ord>(list: &mut [T], removed: &[T]) {
    let Some(&first) = removed.first() else {
        return;
    };
    let mut read_position = count_below(list, first) + 1;
    for removed_count in 1..=removed.len() {
        let run_end = match removed.get(removed_count) {
            Some(&next) => read_position + count_below(&list[read_position..], next),
            None => list.len(),
        };
        list.copy_within(read_position..run_end, read_position - removed_count);
        read_position = run_end + 1;
    }
}

/// Merges `added` into `list`, whose last `added.len()` elements are unused.
pub fn insert_sorted<T: Copy + Ord>(list: &mut [T], added: &[T]) {
    let mut unmoved_count = list.len() - added.len();
    for (position, &neighbor) in added.iter().enumerate().rev() {
        if unmoved_count == 0 {
            list[..=position].copy_from_slice(&added[..=position]);
            return;
        }
        let run_start = unmoved_count
            - count_prefix(unmoved_count, |distance| {
                list[unmoved_count - 1 - distance] > neighbor
            });
        list.copy_within(run_start..unmoved_count, run_start + position + 1);
        list[run_start + position] = neighbor;
        unmoved_count = run_start;
    }
}

/// Returns the first `limit` vertices that occur an odd number of times in `list` and `toggled`
/// together. `toggled` is ascending and may have repeats.
pub fn apply_toggles<T: Copy + Ord>(list: &[T], toggled: &[T], limit: usize) -> Vec<T> {
    let mut result = Vec::with_capacity(limit.min(list.len() + toggled.len()));
    append_toggled(list, toggled, limit, &mut result);
    result
}

/// Appends the elements of [`apply_toggles`] to `result` until its length is `limit`.
#[inline]
pub fn append_toggled<T: Copy + Ord>(
    mut list: &[T],
    toggled: &[T],
    limit: usize,
    result: &mut Vec<T>,
) {
    for repeats in toggled
        .chunk_by(PartialEq::eq)
        .filter(|repeats| repeats.len() % 2 == 1)
    {
        let run_length = count_below(list, repeats[0]);
        if run_length >= limit - result.len() {
            break;
        }
        result.extend_from_slice(&list[..run_length]);
        list = &list[run_length..];
        match list.strip_prefix(&repeats[..1]) {
            Some(remainder) => list = remainder,
            None => result.push(repeats[0]),
        }
    }
    result.extend_from_slice(&list[..list.len().min(limit - result.len())]);
}
