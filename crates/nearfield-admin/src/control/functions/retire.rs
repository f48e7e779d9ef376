//! `function retire`.

use anyhow::ensure;
use nearfield_membership::{
    Activation, ClusterMap, FunctionChange, Precondition, Traffic, VersionState,
};
use nearfield_wire::FunctionName;

use super::ControllerClient;
use crate::control::client::Progress::{Done, Waiting};
use crate::sites::AbsentError;

impl ControllerClient {
    /// Retires `version` of `name`, and waits until its workers have stopped. With `force` it may be
    /// the active version. With `keeps_jobs`, it fails if an accepted job needs the version.
    pub async fn retire_function(
        &self,
        name: &FunctionName,
        version: &str,
        force: bool,
        keeps_jobs: bool,
    ) -> anyhow::Result<()> {
        let function = name.to_string();
        let map = self.read_map().await?;
        let pinned = (map.get_functions().get(&function))
            .and_then(|function| function.find_version(version))
            .ok_or_else(|| AbsentError::create(format!("{name} has no version {version:?}")))?;
        // Without `force`, the controllers refuse to retire the active version.
        let checks_jobs = keeps_jobs
            && pinned.state == VersionState::Published
            && (force
                || (map.find_active_version(&function))
                    .is_none_or(|active| active.version != version));
        if checks_jobs {
            self.require_no_jobs(&function, version).await?;
        }
        // Routers stop choosing a canary before its nodes stop serving it.
        if map.get_functions()[&function]
            .canary
            .as_ref()
            .is_some_and(|canary| canary.version == version)
        {
            let activation = Activation {
                expected_traffic: Some(Traffic::from_map(&map, &function)),
                ..Activation::new(&function, version, 0)
            };
            self.activate_version(activation).await?;
        }
        let change = match pinned.state {
            VersionState::Staged => FunctionChange::Discard {
                version: version.into(),
                digest: pinned.digest,
            },
            _ => FunctionChange::Retire {
                version: version.into(),
                force,
            },
        };
        if checks_jobs {
            let was_active = (map.find_active_version(&function))
                .is_some_and(|active| active.version == version);
            let check_map = |map: &ClusterMap| {
                ensure!(
                    was_active || !map.gets_requests(&function, version),
                    "a later command has superseded this one; version {version:?} of {name} gets requests"
                );
                ensure!(
                    !pinned.is_package()
                        || (map.require_published(&function, version).ok())
                            .is_none_or(|current| current == pinned),
                    "a later command has superseded this one; version {version:?} of {name} has other settings"
                );
                Ok(())
            };
            self.wait_for_callers(&function, version, check_map).await?;
            let map = self.read_map().await?;
            check_map(&map)?;
            let traffic = Traffic::from_map(&map, &function);
            ensure!(
                (traffic.canary.as_ref()).is_none_or(|canary| canary.version != version),
                "a later command has superseded this one; version {version:?} of {name} is a canary"
            );
            let change = change.with_precondition(Precondition::Traffic(traffic));
            self.retire_without_jobs(&function, version, change).await?;
        } else {
            self.change_function(&function, change).await?;
        }
        self.wait_for_propagation(&[&function]).await?;
        self.wait_until(async |_| {
            let map = self.read_map().await?;
            ensure!(
                (map.find_version(&function, version))
                    .is_none_or(|current| current.state == VersionState::Retired),
                "a later command has deployed version {version:?} of {name} again"
            );
            let statuses = self.poll_functions(&map).await?;
            let statuses = statuses
                .iter()
                .filter_map(|(_, status)| status.find_version(&function, version));
            Ok(match statuses.count() {
                0 => Done(()),
                node_count => Waiting(format!("draining on {node_count} nodes")),
            })
        })
        .await
    }
}
