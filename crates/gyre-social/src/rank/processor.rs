//! Code that depends on the processor.

/// Returns from the caller with the result of a function of [`avx512`](super::avx512), if the processor can run that.
macro_rules! prefer_avx512 {
    ($function:ident($($argument:expr),* $(,)?)) => {
        #[cfg(target_arch = "x86_64")]
        if super::processor::has_avx512() {
            // SAFETY: The processor has the features of that module.
            return unsafe { super::avx512::$function($($argument),*) };
        }
    };
}
pub(super) use prefer_avx512;

#[cfg(test)]
thread_local! {
    /// Whether this thread avoids AVX-512.
    static IS_PORTABLE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Returns whether the functions of [`avx512`](super::avx512) may be called.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn has_avx512() -> bool {
    static HAS_FEATURES: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(super::avx512::detect_features);
    #[cfg(test)]
    if IS_PORTABLE.get() {
        return false;
    }
    *HAS_FEATURES
}

/// Calls `function` without and with AVX-512, asserts that the results are equal, and returns one.
#[cfg(test)]
pub(super) fn compare_variants<T: PartialEq + std::fmt::Debug>(
    mut function: impl FnMut() -> T,
) -> T {
    let [portable_result, result] = [true, false].map(|is_portable| {
        IS_PORTABLE.set(is_portable);
        function()
    });
    assert_eq!(portable_result, result);
    result
}

/// Calls `function`, with the instructions of x86-64-v3 if the processor has them.
///
/// That affects only inlined code, so `function` needs `#[inline(always)]`.
#[inline(always)]
pub(crate) fn run_optimized<T>(function: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        fn run_with_avx2<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        if is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt")
        {
            // SAFETY: The processor has these features.
            return unsafe { run_with_avx2(function) };
        }
    }
    function()
}

/// Returns the word whose bit `i` is the highest bit of `bytes[i]`.
#[inline(always)]
pub(crate) fn pack_high_bits(bytes: &[u8; 64]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    {
        let mut word = 0;
        for (number, &vector) in bytes.as_chunks::<16>().0.iter().enumerate() {
            // SAFETY: SSE2 is part of x86-64.
            let bits = unsafe { std::arch::x86_64::_mm_movemask_epi8(bytemuck::cast(vector)) };
            word |= (bits as u64) << (16 * number);
        }
        word
    }
    #[cfg(not(target_arch = "x86_64"))]
    pack_high_bits_portably(bytes)
}

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
fn pack_high_bits_portably(bytes: &[u8; 64]) -> u64 {
    let mut word = 0;
    for (number, &bytes) in bytes.as_chunks().0.iter().enumerate() {
        let high_bits = u64::from_le_bytes(bytes) & 0x8080_8080_8080_8080;
        word |= high_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56 << (8 * number);
    }
    word
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn packed_bits_are_the_high_bits(bytes: [u8; 64]) {
            let expected = (0..64).map(|position| u64::from(bytes[position] >> 7) << position).sum::<u64>();
            prop_assert_eq!([pack_high_bits(&bytes), pack_high_bits_portably(&bytes)], [expected; 2]);
        }
    }
}
