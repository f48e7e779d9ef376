//! Bounds the memory of requests that are still arriving. The forwarder bounds them from then on.

use std::cell::RefCell;
use std::collections::HashMap;

use nearfield_forwarder::Limits;
use nearfield_wire::Failure;

/// A request up to this size is not counted, so that large uploads cannot block small requests.
const UNCOUNTED_BYTES: usize = 16 << 10;
const RETRY_AFTER_MS: u32 = 500;

pub(crate) struct UploadBudget {
    max_total_bytes: usize,
    max_device_bytes: usize,
    usage: RefCell<Usage>,
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    device_bytes: HashMap<String, usize>,
}

impl UploadBudget {
    pub fn new(limits: &Limits) -> Self {
        Self {
            max_total_bytes: limits.max_pending_bytes,
            max_device_bytes: limits.max_device_bytes,
            usage: RefCell::default(),
        }
    }

    pub(crate) fn create_reservation<'a>(&'a self, device: &'a str) -> Reservation<'a> {
        Reservation {
            budget: self,
            device,
            byte_count: 0,
        }
    }
}

/// The share of the budget that one request holds until it is dropped.
pub(crate) struct Reservation<'a> {
    budget: &'a UploadBudget,
    device: &'a str,
    byte_count: usize,
}

impl Reservation<'_> {
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), Failure> {
        if byte_count <= self.byte_count.max(UNCOUNTED_BYTES) {
            return Ok(());
        }
        let mut usage = self.budget.usage.borrow_mut();
        let added_bytes = byte_count - self.byte_count;
        let device_bytes = usage.device_bytes.get(self.device).unwrap_or(&0) + added_bytes;
        let total_bytes = usage.total_bytes + added_bytes;
        for (key, value, limit) in [
            (
                "max_device_bytes",
                device_bytes,
                self.budget.max_device_bytes,
            ),
            (
                "max_pending_bytes",
                total_bytes,
                self.budget.max_total_bytes,
            ),
        ] {
            if value > limit {
                let message =
                    format!("uploads in progress would hold {value} bytes; {key} is {limit}");
                return Err(Failure::new_busy(message, RETRY_AFTER_MS));
            }
        }
        usage.total_bytes = total_bytes;
        usage.device_bytes.insert(self.device.into(), device_bytes);
        self.byte_count = byte_count;
        Ok(())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if self.byte_count == 0 {
            return;
        }
        let mut usage = self.budget.usage.borrow_mut();
        usage.total_bytes -= self.byte_count;
        match usage.device_bytes.get_mut(self.device) {
            Some(device_bytes) if *device_bytes > self.byte_count => {
                *device_bytes -= self.byte_count
            }
            _ => drop(usage.device_bytes.remove(self.device)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_apply_per_device_and_in_total_until_reservations_are_dropped() {
        let budget = UploadBudget::new(&Limits {
            max_pending_bytes: 3 << 20,
            max_device_bytes: 2 << 20,
            ..Limits::default()
        });
        let try_reserve =
            |device, byte_count| budget.create_reservation(device).grow_to(byte_count);
        let mut reservation = budget.create_reservation("camera");
        reservation.grow_to(1 << 20).unwrap();
        reservation.grow_to(2 << 20).unwrap();

        assert!(
            try_reserve("camera", 1 << 20)
                .unwrap_err()
                .message
                .contains("max_device_bytes")
        );
        assert!(
            try_reserve("tablet", 2 << 20)
                .unwrap_err()
                .message
                .contains("max_pending_bytes")
        );
        assert_eq!(try_reserve("tablet", 1 << 20), Ok(()));
        assert_eq!(try_reserve("camera", 300), Ok(()));
        drop(reservation);
        assert_eq!(try_reserve("camera", 2 << 20), Ok(()));
        assert!(budget.usage.borrow_mut().device_bytes.is_empty());
    }
}
