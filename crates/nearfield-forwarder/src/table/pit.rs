//! The pending Interest table, indexed by identity, PIT token, next hop and time.

use hashbrown::HashTable;
use nearfield_wire::{IdentityRef, Method, Time};

use super::entry::{Entry, Scope};
use super::entry_id::EntryId;
use super::lists::Lists;
use super::next_hop::HopIndex;
use super::prefetch::prefetch_value;
use super::slots::Slots;
use super::timer_wheel::TimerWheel;

/// A table that has grown beyond this many slots returns its memory when it empties.
const RETAINED_SLOT_COUNT: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Pit {
    slots: Slots<Entry>,
    generations: Vec<u32>,
    free_indexes: Vec<u32>,
    last_generation: u32,
    /// Each entry's short hash and index. With the hash here, growing the table reads no entry.
    by_identity: HashTable<(u32, u32)>,
    /// Elements of `by_identity` whose entries have ended. Each insertion removes one.
    stale_keys: Vec<(u32, u32)>,
    /// Whether a removal leaves its key in `by_identity`. In a table of millions, removing the key
    /// misses the cache twice, which would delay every later notice of a mass expiry.
    pub defers_key_removal: bool,
    by_hop: Lists,
    timers: TimerWheel,
}

/// Spreads a short hash over the 64 bits that the hash table uses.
#[inline]
fn widen_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

/// List 0 holds the entries that have no next hop.
#[inline]
fn get_hop_list(hop: Option<HopIndex>) -> u32 {
    hop.map_or(0, |hop| hop.0 + 1)
}

#[inline]
fn get_occupied(slots: &Slots<Entry>, index: u32) -> &Entry {
    slots[index as usize]
        .as_ref()
        .expect("the entry is pending")
}

impl Pit {
    pub fn get_entry_count(&self) -> usize {
        self.by_identity.len() - self.stale_keys.len()
    }

    /// The short hash only locates candidates; every byte of the identity decides.
    #[inline]
    pub fn find_identity(
        &self,
        short_hash: u32,
        identity: IdentityRef<'_>,
        scope: Scope,
        is_compatible: impl Fn(&Entry) -> bool,
    ) -> Option<EntryId> {
        let (_, index) = self
            .by_identity
            .find(widen_hash(short_hash), |&(hash, index)| {
                hash == short_hash
                    && self.slots[index as usize].as_ref().is_some_and(|entry| {
                        entry.scope == scope
                            && entry.get_identity() == identity
                            && entry.get_method() == Method::Call
                            && !entry.is_invalidated()
                            && is_compatible(entry)
                    })
            })?;
        Some(self.get_id(*index))
    }

    #[inline]
    pub fn find_token(&self, token: u64) -> Option<EntryId> {
        let index = token as u32;
        self.generations.get(index as usize)?;
        self.slots[index as usize].as_ref()?;
        Some(self.get_id(index)).filter(|id| id.to_token() == token)
    }

    #[inline]
    pub fn insert(&mut self, entry: Entry) -> EntryId {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.ensure_index(self.generations.len());
            self.generations.push(0);
            self.generations.len() as u32 - 1
        });
        if let Some(&next_index) = self.free_indexes.last() {
            prefetch_value(&self.slots[next_index as usize]);
        }
        if let Some(key) = self.stale_keys.pop() {
            self.remove_key(key);
        }
        let hash = entry.short_hash;
        self.last_generation = self.last_generation.wrapping_add(1);
        self.generations[index as usize] = self.last_generation;
        self.slots[index as usize] = Some(entry);
        self.by_identity
            .insert_unique(widen_hash(hash), (hash, index), |&(hash, _)| {
                widen_hash(hash)
            });
        self.get_id(index)
    }

    /// Only `Forwarder::finish_entry` calls this, because it answers every waiter.
    #[inline]
    pub fn remove(&mut self, id: EntryId) -> Entry {
        let entry = self.slots[id.index as usize]
            .take()
            .expect("the entry is pending");
        let key = (entry.short_hash, id.index);
        match self.defers_key_removal {
            true => self.stale_keys.push(key),
            false => self.remove_key(key),
        }
        self.by_hop.remove(id.index);
        self.timers.remove(id.index);
        self.free_indexes.push(id.index);
        if self.get_entry_count() == 0 && self.generations.len() > RETAINED_SLOT_COUNT {
            self.release_memory();
        }
        entry
    }

    #[inline]
    pub fn get(&self, id: EntryId) -> &Entry {
        debug_assert_eq!(id, self.get_id(id.index));
        get_occupied(&self.slots, id.index)
    }

    #[inline]
    pub fn get_mut(&mut self, id: EntryId) -> &mut Entry {
        debug_assert_eq!(id, self.get_id(id.index));
        self.slots[id.index as usize]
            .as_mut()
            .expect("the entry is pending")
    }

    #[inline]
    pub fn set_hop(&mut self, id: EntryId, hop: Option<HopIndex>) {
        self.by_hop.insert(get_hop_list(hop), id.index);
    }

    #[inline]
    pub fn get_hop(&self, id: EntryId) -> Option<HopIndex> {
        self.by_hop.get_list(id.index)?.checked_sub(1).map(HopIndex)
    }

    #[inline]
    pub fn has_entries(&self, hop: HopIndex) -> bool {
        self.by_hop.get_first(get_hop_list(Some(hop))).is_some()
    }

    /// Starts loading the two entries that were forwarded after `id`, because a next hop tends to
    /// answer in order. Returns the short hash of the first.
    #[inline]
    pub fn prefetch_successors(&self, id: EntryId) -> Option<u32> {
        let index = self.by_hop.get_newer(id.index)?;
        prefetch_value(&self.slots[self.by_hop.get_newer(index)? as usize]);
        let entry = get_occupied(&self.slots, index);
        prefetch_value(&*entry.params);
        Some(entry.short_hash)
    }

    /// Starts loading the entry's parameters, because freeing them writes to their start.
    #[inline]
    pub fn prefetch_removal(&self, id: EntryId) {
        if let Some(byte) = self.get(id).params.first() {
            prefetch_value(byte);
        }
    }

    pub fn list_entries(&self, hop: Option<HopIndex>) -> Vec<EntryId> {
        self.by_hop
            .iter(get_hop_list(hop))
            .map(|index| self.get_id(index))
            .collect()
    }

    #[inline]
    pub fn set_timer(&mut self, now: Time, id: EntryId, time: Time) {
        self.timers.set(now, id.index, time);
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<EntryId> {
        self.timers.pop_expired(now).map(|index| self.get_id(index))
    }

    #[inline]
    pub fn get_next_timer(&self) -> Time {
        self.timers.get_next_time()
    }

    #[inline]
    fn get_id(&self, index: u32) -> EntryId {
        EntryId {
            index,
            generation: self.generations[index as usize],
        }
    }

    #[inline]
    fn remove_key(&mut self, key: (u32, u32)) {
        self.by_identity
            .find_entry(widen_hash(key.0), |&other| other == key)
            .expect("the key is indexed")
            .remove();
    }

    #[cold]
    fn release_memory(&mut self) {
        *self = Self {
            last_generation: self.last_generation,
            ..Self::default()
        };
    }
}
