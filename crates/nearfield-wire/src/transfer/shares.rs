//! Shares a full memory budget among devices, so that a slow one cannot keep the others out.

use std::collections::{BTreeMap, BTreeSet};

/// Names one item of a [`MemoryShares`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Charge {
    caller: u64,
    sequence_number: u64,
}

/// The items that hold a budget, each charged to a [caller](crate::InterestOptions::caller).
#[derive(Debug)]
pub struct MemoryShares<T> {
    /// Each item with its length.
    items: BTreeMap<Charge, (T, u64)>,
    caller_bytes: BTreeMap<u64, u64>,
    /// The entries of `caller_bytes`, with the bytes first.
    ranking: BTreeSet<(u64, u64)>,
    inserted_count: u64,
}

impl<T> Default for MemoryShares<T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            caller_bytes: BTreeMap::new(),
            ranking: BTreeSet::new(),
            inserted_count: 0,
        }
    }
}

impl<T: Clone> MemoryShares<T> {
    /// Charges `caller` with `length` bytes for `item`.
    pub fn insert(&mut self, caller: u64, item: T, length: u64) -> Charge {
        self.inserted_count += 1;
        let charge = Charge {
            caller,
            sequence_number: self.inserted_count,
        };
        self.items.insert(charge, (item, length));
        self.update_caller_bytes(caller, |byte_count| byte_count + length);
        charge
    }

    /// Releases an item's bytes.
    pub fn remove(&mut self, charge: Charge) {
        if let Some((_, length)) = self.items.remove(&charge) {
            self.update_caller_bytes(charge.caller, |byte_count| byte_count - length);
        }
    }

    /// Returns the items to evict so that `length` more bytes for `caller` fit in `free_bytes`, or `None`
    /// if `caller` must be refused. They are the newest items of callers that hold more than it would.
    pub fn select_evictions(
        &self,
        caller: u64,
        length: u64,
        mut free_bytes: u64,
    ) -> Option<Vec<(Charge, T)>> {
        let own_bytes = self.caller_bytes.get(&caller).unwrap_or(&0) + length;
        let mut evictions = Vec::new();
        for &(mut held_bytes, caller) in self.ranking.iter().rev() {
            if free_bytes >= length || held_bytes <= own_bytes {
                break;
            }
            let [first, last] = [0, u64::MAX].map(|sequence_number| Charge {
                caller,
                sequence_number,
            });
            let mut items = self.items.range(first..=last);
            while free_bytes < length
                && held_bytes > own_bytes
                && let Some((charge, (item, item_bytes))) = items.next_back()
            {
                evictions.push((*charge, item.clone()));
                (free_bytes, held_bytes) = (free_bytes + item_bytes, held_bytes - item_bytes);
            }
        }
        (free_bytes >= length).then_some(evictions)
    }

    fn update_caller_bytes(&mut self, caller: u64, update: impl FnOnce(u64) -> u64) {
        let old_bytes = self.caller_bytes.remove(&caller).unwrap_or(0);
        self.ranking.remove(&(old_bytes, caller));
        if let new_bytes @ 1.. = update(old_bytes) {
            self.caller_bytes.insert(caller, new_bytes);
            self.ranking.insert((new_bytes, caller));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_caller_that_holds_more_loses_its_newest_items_and_only_if_they_suffice() {
        let mut shares = MemoryShares::default();
        let charges = [(1, 'a'), (1, 'b'), (1, 'c'), (1, 'd'), (2, 'e')]
            .map(|(caller, item)| shares.insert(caller, item, 10));
        for (caller, length, free_bytes, expected) in [
            (1, 10, 10, Some("")),
            (1, 10, 0, None),
            (2, 10, 0, Some("d")),
            (3, 20, 0, Some("dc")),
            (2, 20, 0, None),
        ] {
            let evictions = shares.select_evictions(caller, length, free_bytes);
            let items = evictions.map(|list| String::from_iter(list.iter().map(|(_, item)| item)));
            assert_eq!(
                items.as_deref(),
                expected,
                "caller={caller}, length={length}"
            );
        }
        charges.into_iter().for_each(|charge| shares.remove(charge));
        assert!(shares.caller_bytes.is_empty() && shares.ranking.is_empty());
    }
}
