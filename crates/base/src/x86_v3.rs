//! Compiles a hot loop a second time, for the x86-64 processors since 2013.
//!
//! The program must run on any x86-64 processor, so the compiler may not otherwise use AVX2, or the
//! instructions that count bits and shift by a variable. Their older stand-ins are longer, and the
//! one that finds a number's highest bit, which every varint needs, is slow on AMD processors.

/// Evaluates an expression with the instructions of x86-64-v3, if the processor has them.
///
/// Only the code that is inlined into the expression gains, so mark its functions `#[inline(always)]`.
/// The expression is the body of a closure. Profiles show it as `x86_v3`, within its function.
#[macro_export]
macro_rules! x86_v3 {
    ($work:expr) => {{
        #[cfg_attr(
            target_arch = "x86_64",
            target_feature(enable = "avx2,bmi1,bmi2,lzcnt,movbe,popcnt")
        )]
        unsafe fn x86_v3<T>(work: impl FnOnce() -> T) -> T {
            work()
        }

        #[inline(always)]
        fn choose<T>(work: impl FnOnce() -> T) -> T {
            if $crate::x86_v3::is_available() {
                // SAFETY: The processor has those instructions.
                unsafe { x86_v3(work) }
            } else {
                work()
            }
        }

        choose(
            #[inline(always)]
            || $work,
        )
    }};
}

/// Whether the processor has the instructions that [`x86_v3!`](crate::x86_v3!) uses.
#[inline(always)]
pub fn is_available() -> bool {
    #[cfg(target_arch = "x86_64")]
    {
        is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("movbe")
            && is_x86_feature_detected!("popcnt")
    }
    #[cfg(not(target_arch = "x86_64"))]
    false
}
