//! Divides a node's GPUs among the processes of functions with the key `gpus`.

use std::rc::Rc;

use nearfield_membership::function::GPU_VARIABLE;
use tokio::process::Command;

use crate::context::FunctionContext;

/// One process's devices. They count as used until this is dropped.
pub(super) struct GpuAssignment {
    function: Rc<FunctionContext>,
    /// Indices in the node's list.
    devices: Vec<usize>,
}

impl GpuAssignment {
    /// Takes the devices with the fewest processes, and among those the ones that the function
    /// itself uses least.
    pub fn acquire(function: &Rc<FunctionContext>) -> Self {
        let mut users = function.runner.gpu_users.borrow_mut();
        let mut devices = Vec::from_iter(0..users.len());
        devices.sort_by_key(|&device| {
            let own_users = users[device].iter().filter(|user| **user == function.index);
            (users[device].len(), own_users.count())
        });
        devices.truncate(function.config.gpus as usize);
        for &device in &devices {
            users[device].push(function.index);
        }
        let function = function.clone();
        Self { function, devices }
    }

    pub fn set_variable(&self, command: &mut Command) {
        if self.function.config.gpus > 0 {
            let names = &self.function.runner.options.gpus;
            let names = Vec::from_iter(self.devices.iter().map(|&device| &*names[device]));
            command.env(GPU_VARIABLE, names.join(","));
        }
    }
}

impl Drop for GpuAssignment {
    fn drop(&mut self) {
        let mut users = self.function.runner.gpu_users.borrow_mut();
        for &device in &self.devices {
            let position = (users[device].iter()).position(|user| *user == self.function.index);
            users[device].swap_remove(position.expect("the assignment has added the function"));
        }
    }
}
