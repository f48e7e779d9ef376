//! The functions file, and the `[stand_ins]` table of the cluster file.

use std::time::Duration;

use nearfield_wire::FunctionName;
use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, ConfigError, InvalidKey, require};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StandInSettings {
    /// The share of a stand-in's runtime in which it burns CPU. It sleeps for the rest.
    pub cpu_share: f64,
}

impl StandInSettings {
    pub(crate) fn validate(&self) -> Result<(), InvalidKey> {
        require(
            (0.0..=1.0).contains(&self.cpu_share),
            "cpu_share",
            "must be from 0 to 1",
        )
    }
}

/// The slots that a function runs in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FunctionClass {
    Short,
    Long,
}

/// One version of one function.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FunctionConfig {
    pub name: FunctionName,
    pub version: String,
    pub class: FunctionClass,
    #[serde(with = "humantime_serde")]
    pub max_runtime: Duration,
}

pub(crate) fn load_cluster_functions(
    config: &ClusterConfig,
) -> Result<Vec<FunctionConfig>, ConfigError> {
    let stand_ins = [
        ("/port/ocr-container-id", FunctionClass::Short),
        ("/port/stack-plan", FunctionClass::Long),
    ];
    Ok(stand_ins
        .into_iter()
        .filter(|_| config.stand_ins.is_some())
        .map(|(name, class)| FunctionConfig {
            name: name.parse().expect("the stand-ins have valid names"),
            version: "1".into(),
            class,
            max_runtime: Duration::from_secs(3600),
        })
        .collect())
}
