//! Code that is compiled a second time for newer processors.

/// Calls `function`, with the instructions of x86-64-v3 if the processor has them.
///
/// That affects only inlined code, so `function` needs `#[inline(always)]`.
#[inline(always)]
pub(crate) fn run_optimized<T>(function: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2,bmi1,bmi2")]
        fn run_with_avx2<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        if is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
        {
            // SAFETY: The processor has these features.
            return unsafe { run_with_avx2(function) };
        }
    }
    function()
}
