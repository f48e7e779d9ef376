//! Cache prefetch hints. See `journal/router-throughput.md` for what they gain.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the cache. It does nothing on other architectures than x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in
        (0..size_of_val(value) + start.addr() % CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES)
    {
        let _address = start.wrapping_add(offset);
        // SAFETY: a prefetch never faults, and every x86-64 processor has SSE.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
}
