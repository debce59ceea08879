//! Growth of the large arrays that are indexed by local index.

use gyre_dataflow::growth::reserve_array;

/// Extends `array` with default values to at least `length` elements.
///
/// Capacity grows by an eighth rather than by doubling, because these arrays dominate memory.
#[inline]
pub fn grow_to<T: Clone + Default>(array: &mut Vec<T>, length: usize) {
    #[cold]
    fn grow<T: Clone + Default>(array: &mut Vec<T>, length: usize) {
        if length > array.capacity() {
            reserve_array(array, length + length / 8 + 16);
        }
        array.resize(length, T::default());
    }
    if length > array.len() {
        grow(array, length);
    }
}
