//! Exact percentiles of latencies, some of which are infinite.

use rayon::prelude::*;
use serde::{Serialize, Serializer};

/// A latency in microseconds. It is printed in milliseconds, and in JSON as `null` if infinite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Latency(u32);

impl Latency {
    pub const INFINITE: Self = Self(u32::MAX);

    pub fn from_micros(micros: u64) -> Self {
        Self(micros.min(u64::from(u32::MAX - 1)) as u32)
    }

    pub fn as_micros(self) -> u64 {
        self.0.into()
    }

    pub fn as_millis(self) -> Option<f64> {
        (self != Self::INFINITE).then(|| f64::from(self.0) / 1e3)
    }

    /// Subtracts `micros`, down to zero. Infinity stays infinite.
    pub fn subtract_micros(self, micros: u64) -> Self {
        match self {
            Self::INFINITE => self,
            Self(latency) => Self::from_micros(u64::from(latency).saturating_sub(micros)),
        }
    }
}

impl Serialize for Latency {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_millis().serialize(serializer)
    }
}

impl std::fmt::Display for Latency {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.as_millis().unwrap_or(f64::INFINITY).fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50: Latency,
    pub p90: Latency,
    pub p99: Latency,
    pub p999: Latency,
    pub max: Latency,
}

impl Percentiles {
    /// Computes nearest-rank percentiles. Those of no samples are infinite.
    pub fn from_samples(mut samples: Vec<Latency>) -> Self {
        samples.par_sort_unstable();
        let get_percentile = |per_mille: usize| {
            let rank = (samples.len() * per_mille).div_ceil(1000);
            rank.checked_sub(1)
                .map_or(Latency::INFINITE, |index| samples[index])
        };
        Self {
            count: samples.len(),
            p50: get_percentile(500),
            p90: get_percentile(900),
            p99: get_percentile(990),
            p999: get_percentile(999),
            max: get_percentile(1000),
        }
    }
}
