//! Keeps one device's flood of failures from displacing the failures of the others.

use std::collections::HashMap;

const PERIOD_MS: i64 = 600_000;
/// Past this many failures in a period, a device gets one record per code and second.
const DEVICE_QUOTA: u64 = 10_000;
/// Without credentials, every connection is a device.
const MAX_DEVICE_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct FailureSampler {
    period_index: i64,
    devices: HashMap<String, DeviceUsage>,
}

#[derive(Default)]
struct DeviceUsage {
    failure_count: u64,
    last_unix_seconds_by_code: HashMap<&'static str, i64>,
    omitted_count: u64,
}

impl FailureSampler {
    /// Returns `None` if the failure gets no record, or else its record's `omitted_count`.
    pub fn admit_failure(&mut self, device: &str, code: &'static str, unix_ms: i64) -> Option<u64> {
        if self.period_index != unix_ms / PERIOD_MS || self.devices.len() >= MAX_DEVICE_COUNT {
            self.period_index = unix_ms / PERIOD_MS;
            self.devices.retain(|_, usage| {
                std::mem::take(&mut usage.failure_count) > 0 && usage.omitted_count > 0
            });
        }
        let usage = self.devices.entry(device.into()).or_default();
        usage.failure_count += 1;
        let last_unix_seconds = usage.last_unix_seconds_by_code.insert(code, unix_ms / 1000);
        if usage.failure_count > DEVICE_QUOTA && last_unix_seconds == Some(unix_ms / 1000) {
            usage.omitted_count += 1;
            return None;
        }
        Some(std::mem::take(&mut usage.omitted_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_and_does_not_exclude_another_device() {
        let mut sampler = FailureSampler::default();
        let times = (0..50_000).chain([60_000]);
        let omitted_counts = Vec::from_iter(
            times.filter_map(|time| sampler.admit_failure("camera-3", "busy", time)),
        );

        assert_eq!(omitted_counts.len(), 10_041);
        assert_eq!(
            omitted_counts.iter().map(|count| 1 + count).sum::<u64>(),
            50_001
        );
        assert_eq!(sampler.admit_failure("crane-17", "busy", 60_000), Some(0));
        assert_eq!(sampler.admit_failure("camera-3", "busy", 60_000), None);
        assert_eq!(
            sampler.admit_failure("camera-3", "busy", PERIOD_MS),
            Some(1)
        );
    }
}
