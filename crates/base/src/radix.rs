//! A radix sort, for the lists of a million small keys that each segment produces.

/// The most bits of the key that one pass sorts by. The pass writes to one cache line for each
/// value of those bits, and all of those lines should stay in the processor's cache.
const MAX_DIGIT_BITS: u32 = 11;
/// A shorter list is sorted by comparing, since it would not repay the counting.
const MIN_ITEMS: usize = 512;

/// Sorts `items` by `key`, keeping items with equal keys in their order.
pub fn sort_by_key<T: Copy>(items: &mut Vec<T>, key: impl Fn(&T) -> u32) {
    sort_by_key_with(items, &mut Vec::new(), key);
}

/// Like [`sort_by_key`], with a list whose memory it may use, or swap with that of `items`.
pub fn sort_by_key_with<T: Copy>(items: &mut Vec<T>, sorted: &mut Vec<T>, key: impl Fn(&T) -> u32) {
    if items.len() < MIN_ITEMS {
        return items.sort_by_key(key);
    }
    let first = key(&items[0]);
    let varying = items
        .iter()
        .fold(0, |bits, item| bits | (key(item) ^ first));
    let Some(highest) = varying.checked_ilog2() else {
        return;
    };
    let passes = highest / MAX_DIGIT_BITS + 1;
    let digit_bits = highest / passes + 1;
    sorted.resize(items.len(), items[0]);
    for pass in 0..passes {
        let digit = |item: &T| (key(item) >> (pass * digit_bits)) as usize % (1 << digit_bits);
        let mut next = vec![0; 1 << digit_bits];
        items.iter().for_each(|item| next[digit(item)] += 1);
        let mut start = 0;
        for place in &mut next {
            start += std::mem::replace(place, start);
        }
        for item in items.iter() {
            let place = &mut next[digit(item)];
            sorted[*place] = *item;
            *place += 1;
        }
        std::mem::swap(items, sorted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_a_stable_sort_for_keys_of_any_width() {
        for shift in 0..=32 {
            for count in [0, MIN_ITEMS as u32 - 1, 3000] {
                let key = |nth: u32| !(u64::from(nth.wrapping_mul(0x9e37_79b9)) >> shift) as u32;
                let mut items: Vec<_> = (0..count).map(|nth| (key(nth), nth)).collect();
                let mut expected = items.clone();
                expected.sort();
                sort_by_key(&mut items, |item| item.0);
                assert_eq!(items, expected);
            }
        }
    }
}
