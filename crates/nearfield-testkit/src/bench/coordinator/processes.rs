//! The coordinator's load processes.

use std::io::BufReader;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::{Context, Result, bail};

use crate::bench::load::COMMAND_NAME;
use crate::bench::load::protocol::{
    Assignment, LoadMessage, StartTime, read_message, write_message,
};

/// Dropping it ends the processes.
pub struct LoadProcesses {
    children: Vec<Child>,
    messages: Receiver<(usize, LoadMessage)>,
}

impl LoadProcesses {
    /// Starts `count` processes that divide `assignment` among them.
    pub fn spawn(assignment: &Assignment, count: u32) -> Result<Self> {
        let (sender, messages) = sync_channel(1024);
        let mut processes = Self {
            children: Vec::new(),
            messages,
        };
        for index in 0..count {
            let mut command = Command::new(std::env::current_exe()?);
            command
                .arg(COMMAND_NAME)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped());
            let child = processes
                .children
                .push_mut(command.spawn().context("cannot start a load process")?);
            let share = assignment.share.subdivide(index, count);
            send_to_child(
                child,
                &Assignment {
                    share,
                    ..assignment.clone()
                },
            )?;
            let (output, sender) = (
                child.stdout.take().expect("stdout is piped"),
                sender.clone(),
            );
            std::thread::spawn(move || forward_messages(index as usize, output, &sender));
        }
        Ok(processes)
    }

    pub fn get_count(&self) -> usize {
        self.children.len()
    }

    /// Waits until every process is ready, and returns the number of connected devices.
    pub fn wait_until_ready(&self) -> Result<usize> {
        let counts = self.children.iter().map(|_| match self.receive_message()? {
            (_, LoadMessage::Ready { connected_count }) => Ok(connected_count),
            (index, message) => bail!("load process {index} sent {message:?} before the start"),
        });
        counts.sum()
    }

    pub fn send_start(&mut self, start: StartTime) -> Result<()> {
        self.children
            .iter_mut()
            .try_for_each(|child| send_to_child(child, &start))
    }

    /// Returns the next message with the index of its process, or the error that ended a process.
    pub fn receive_message(&self) -> Result<(usize, LoadMessage)> {
        match self.messages.recv()? {
            (_, LoadMessage::Failed(message)) => bail!(message),
            message => Ok(message),
        }
    }
}

impl Drop for LoadProcesses {
    fn drop(&mut self) {
        // Either call fails only for a process that has already been reaped.
        self.children
            .iter_mut()
            .for_each(|child| drop(child.kill()));
        self.children
            .iter_mut()
            .for_each(|child| drop(child.wait()));
    }
}

fn send_to_child(child: &mut Child, message: &impl serde::Serialize) -> Result<()> {
    write_message(child.stdin.as_mut().expect("stdin is piped"), message)
}

fn forward_messages(index: usize, output: ChildStdout, sender: &SyncSender<(usize, LoadMessage)>) {
    let mut reader = BufReader::new(output);
    loop {
        let message = read_message(&mut reader).unwrap_or_else(|_| {
            LoadMessage::Failed(format!("load process {index} ended unexpectedly"))
        });
        let is_last = matches!(
            message,
            LoadMessage::Finished { .. } | LoadMessage::Failed(_)
        );
        if sender.send((index, message)).is_err() || is_last {
            return;
        }
    }
}
