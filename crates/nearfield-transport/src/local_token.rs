//! Keeps functions out of the administration of a local cluster without credentials. They can connect to
//! its ports, but cannot read the file with this token.

use std::io;
use std::path::{Path, PathBuf};

use hyper::Method;
use nearfield_wire::{ErrorCode, Failure};

use crate::http::{Request, find_token};
use crate::security::write_private_file;
use crate::{create_durable_directory, is_same_token};

const FILE_NAME: &str = ".admin-token";
/// Like a `GET`, it changes nothing, and shows no more than a lookup does.
const INSPECT_PATH: &str = "/v1/admin/inspect";

/// The token's file. A cluster without that file trusts every process on its host.
#[derive(Clone)]
pub struct LocalToken(PathBuf);

impl LocalToken {
    /// `nodes_directory` holds the directories of the nodes, and is hidden from functions.
    pub fn new(nodes_directory: &Path) -> Self {
        Self(nodes_directory.join(FILE_NAME))
    }

    /// Writes a random token, unless there is one.
    pub fn create(&self) -> anyhow::Result<()> {
        if self.0.exists() {
            return Ok(());
        }
        let directory = self.0.parent().expect("the path ends in FILE_NAME");
        create_durable_directory(directory, 0o777)?;
        Ok(write_private_file(
            &self.0,
            &format!("{:032x}", rand::random::<u128>()),
        )?)
    }

    pub(crate) fn read(&self) -> io::Result<String> {
        std::fs::read_to_string(&self.0)
    }

    pub(crate) fn check_request(&self, request: &Request) -> Result<(), Failure> {
        let path = request.uri().path();
        if !path.starts_with("/v1/admin/")
            || path == INSPECT_PATH
            || request.method() == Method::GET
        {
            return Ok(());
        }
        match (self.read(), find_token(request)) {
            (Err(error), _) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            (Ok(expected), Ok(token)) if is_same_token(&token, &expected) => Ok(()),
            _ => Err(Failure::new(
                ErrorCode::Forbidden,
                format!(
                    "{} {path} needs the token in {}",
                    request.method(),
                    self.0.display()
                ),
            )),
        }
    }
}
