//! Doubly linked lists over dense indexes, with constant-time removal and no allocation per item.

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
struct Link {
    list: u32,
    previous: u32,
    next: u32,
}

const UNLINKED: Link = Link {
    list: NONE,
    previous: NONE,
    next: NONE,
};

/// A family of numbered lists. Each item is in at most one of them.
#[derive(Debug, Default)]
pub struct Lists {
    heads: Vec<u32>,
    links: Vec<Link>,
}

impl Lists {
    /// Moves `item` to the front of `list`.
    #[inline]
    pub fn insert(&mut self, list: u32, item: u32) {
        self.remove(item);
        if self.heads.len() <= list as usize {
            self.heads.resize(list as usize + 1, NONE);
        }
        if self.links.len() <= item as usize {
            self.links.resize(item as usize + 1, UNLINKED);
        }
        let next = std::mem::replace(&mut self.heads[list as usize], item);
        self.links[item as usize] = Link {
            list,
            previous: NONE,
            next,
        };
        if next != NONE {
            self.links[next as usize].previous = item;
        }
    }

    /// Removes `item` from its list, and returns that list.
    #[inline]
    pub fn remove(&mut self, item: u32) -> Option<u32> {
        let list = self.get_list(item)?;
        let Link { previous, next, .. } =
            std::mem::replace(&mut self.links[item as usize], UNLINKED);
        match previous {
            NONE => self.heads[list as usize] = next,
            _ => self.links[previous as usize].next = next,
        }
        if next != NONE {
            self.links[next as usize].previous = previous;
        }
        Some(list)
    }

    #[inline]
    pub fn get_list(&self, item: u32) -> Option<u32> {
        to_option(self.links.get(item as usize)?.list)
    }

    #[inline]
    pub fn get_first(&self, list: u32) -> Option<u32> {
        to_option(*self.heads.get(list as usize)?)
    }

    /// Returns the item that was inserted after `item`.
    #[inline]
    pub fn get_newer(&self, item: u32) -> Option<u32> {
        to_option(self.links[item as usize].previous)
    }

    pub fn iter(&self, list: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(self.get_first(list), |&item| {
            to_option(self.links[item as usize].next)
        })
    }
}

#[inline]
fn to_option(index: u32) -> Option<u32> {
    (index != NONE).then_some(index)
}
