//! A child `nearfield up` that cannot outlive the current process.

use std::io;
use std::path::Path;
use std::process::{Child, Command, ExitStatus};
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::local::Inventory;
use crate::local::polling::POLL_INTERVAL;
use crate::local::process::{configure_child, get_log_path, read_log};

/// The name under which the output of `up` is logged beside that of the nodes.
pub const LOG_NAME: &str = "up";

pub struct UpProcess {
    child: Child,
    /// Keeps the spawning thread alive, since the kernel kills the child when that thread ends.
    _parent_thread: SyncSender<()>,
}

impl UpProcess {
    /// Runs `command` and returns once its cluster is ready.
    pub fn start(mut command: Command, data_directory: &Path) -> Result<Self> {
        let inventory_path = Inventory::get_path(data_directory);
        let stale_inventory = std::fs::read(&inventory_path).ok();
        configure_child(&mut command, &get_log_path(data_directory, LOG_NAME))?;
        let (child_sender, child_receiver) = sync_channel(1);
        let (parent_thread, release) = sync_channel(0);
        std::thread::spawn(move || {
            let _ = child_sender.send(command.spawn());
            let _ = release.recv();
        });
        let mut child = child_receiver
            .recv()?
            .context("cannot start `nearfield up`")?;
        // `up` has its own timeout.
        while !std::fs::read(&inventory_path)
            .is_ok_and(|inventory| Some(inventory) != stale_inventory)
        {
            if let Some(status) = child.try_wait()? {
                bail!(
                    "`nearfield up` failed ({status}):\n{}",
                    read_log(data_directory, LOG_NAME)
                );
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(Self {
            child,
            _parent_thread: parent_thread,
        })
    }

    pub fn stop(mut self, signal: Signal) -> io::Result<ExitStatus> {
        kill_process(Pid::from_child(&self.child), signal)?;
        self.child.wait()
    }
}
