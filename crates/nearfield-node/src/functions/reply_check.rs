//! Withholds the replies of a worker that runs in place once a data file that it pins has changed,
//! since it may read the file at any time.

use std::cell::Cell;
use std::rc::Rc;

use nearfield_function::{Ending, StartCheck};
use nearfield_package::Manifest;
use tokio::sync::Notify;

use super::run_blocking;

pub(crate) struct ReplyCheck {
    check_files: StartCheck,
    /// Stays set after the file is restored, because a worker may have loaded the edited one.
    has_failed: Cell<bool>,
    pub(super) failed: Notify,
}

/// Returns the files of `manifest` other than programs, which a process loads as it starts.
pub(super) fn select_data_files(manifest: &Manifest) -> Manifest {
    let mut data_files = manifest.clone();
    (data_files.files).retain(|path, entry| !entry.is_executable && !path.ends_with(".py"));
    data_files
}

impl ReplyCheck {
    pub(super) fn new(check_files: StartCheck) -> Rc<Self> {
        Rc::new(Self {
            check_files,
            has_failed: Cell::new(false),
            failed: Notify::new(),
        })
    }

    /// Turns an outcome that may come from other files into a transient error, which is not saved.
    pub async fn verify_ending(&self, ending: Ending) -> Ending {
        if !matches!(ending, Ending::Result(_) | Ending::Error(_)) {
            return ending;
        }
        let check_files = self.check_files.clone();
        match run_blocking(move || check_files()).await {
            Ok(()) if !self.has_failed.get() => ending,
            Ok(()) => Ending::Transient("a pinned file changed while the worker ran".into()),
            Err(message) => {
                self.has_failed.set(true);
                self.failed.notify_one();
                Ending::Transient(message)
            }
        }
    }
}
