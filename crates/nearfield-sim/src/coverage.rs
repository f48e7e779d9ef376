//! Counts the events that a run has exercised.

use std::collections::BTreeMap;
use std::fmt;

/// How often each kind of event occurred, by category and name.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<(&'static str, &'static str), u64>);

impl Coverage {
    pub(crate) fn increment(&mut self, category: &'static str, name: &'static str) {
        *self.0.entry((category, name)).or_default() += 1;
    }

    pub fn get_count(&self, category: &'static str, name: &'static str) -> u64 {
        self.0.get(&(category, name)).copied().unwrap_or(0)
    }
}

impl<'a> std::iter::Sum<&'a Self> for Coverage {
    fn sum<I: Iterator<Item = &'a Self>>(coverages: I) -> Self {
        let mut total = Self::default();
        for (key, count) in coverages.flat_map(|coverage| &coverage.0) {
            *total.0.entry(*key).or_default() += count;
        }
        total
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|((category, name), count)| {
            writeln!(formatter, "{count:>12}  {category}: {name}")
        })
    }
}
