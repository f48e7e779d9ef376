//! The last step of `function deploy`: changes the retentions of versions that have outcomes.
//!
//! A shorter retention deletes outcomes at once and cannot be taken back. So a version is staged and
//! published with the retentions that it had, and then gets those that are longer. It gets shorter
//! ones after all else has succeeded.

use std::time::Duration;

use anyhow::{Context, ensure};
use nearfield_membership::{FunctionChange, FunctionVersion, VersionState};

use super::ControllerClient;

/// A version whose `retention` or `error_retention` differs from the map's.
pub(super) struct RetentionChange {
    function: String,
    pub previous: FunctionVersion,
    pub new: FunctionVersion,
}

impl RetentionChange {
    /// Returns `None` if `version` of `function` keeps its retentions, or can have no outcome.
    pub fn find(
        function: &str,
        previous: &FunctionVersion,
        version: &FunctionVersion,
    ) -> Option<Self> {
        // A deployment leaves the settings of a serving version to the nodes' own functions files.
        let is_installed = previous.state == VersionState::Published && !previous.is_package();
        let differs = previous.get_retentions() != version.get_retentions();
        (differs && !is_installed && previous.state != VersionState::Staged).then(|| Self {
            function: function.into(),
            previous: previous.clone(),
            new: version.clone(),
        })
    }

    fn describe(&self) -> String {
        let format_retention = |retention: Option<Duration>| match retention {
            Some(retention) => format!("for {}", humantime::format_duration(retention)),
            None => "for ever".into(),
        };
        let attempts = (self.new.attempt_retention != self.new.error_retention).then(|| {
            format!(
                ", but crashed attempts {}",
                format_retention(self.new.attempt_retention)
            )
        });
        format!(
            "version {} of {} now keeps results {} and errors {}{}{}",
            self.new.version,
            self.function,
            format_retention(self.new.retention),
            format_retention(self.new.error_retention),
            attempts.unwrap_or_default(),
            match self.new.shortens_retention(&self.previous) {
                true => "; older ones are deleted",
                false => "",
            }
        )
    }
}

impl ControllerClient {
    /// Applies `changes`, and returns a line for each. An error lists those that have been applied.
    pub(super) async fn change_retentions(
        &self,
        changes: &[&RetentionChange],
    ) -> anyhow::Result<Vec<String>> {
        let mut lines = Vec::new();
        match self.apply_retention_changes(changes, &mut lines).await {
            Ok(()) => Ok(lines),
            Err(error) if lines.is_empty() => Err(error),
            Err(error) => Err(error.context(lines.join("\n"))),
        }
    }

    async fn apply_retention_changes(
        &self,
        changes: &[&RetentionChange],
        lines: &mut Vec<String>,
    ) -> anyhow::Result<()> {
        // A node that is cut off would serve the old bytes beside those of a new run.
        for change in changes {
            if change.new.shortens_retention(&change.previous) {
                let names = self.wait_for_confirmations(&change.function, &[]).await?;
                ensure!(
                    names.is_empty(),
                    "the versions are deployed, but no retention is shortened, because these nodes do not answer and would serve expired results: {}\n\
                     Reconnect, stop or remove them, and repeat the command",
                    names.join(", ")
                );
            }
        }
        for change in changes {
            let expected = change.new.with_longer_retentions(&change.previous);
            let deployment = FunctionChange::replace_version(Some(&expected), &change.new);
            (self.change_function(&change.function, deployment).await)
                .with_context(|| format!("cannot confirm that {}", change.describe()))?;
            lines.push(change.describe());
        }
        for change in changes {
            let names = self.wait_for_confirmations(&change.function, &[]).await?;
            ensure!(
                names.is_empty(),
                "these nodes have not confirmed the retention of {}, and apply the previous one until they reconnect: {}",
                change.function,
                names.join(", ")
            );
        }
        Ok(())
    }
}
