//! The key `error_retention`, and its defaults.

use std::time::Duration;

use humantime_serde::re::humantime::{format_duration, parse_duration};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::FunctionConfig;

const FOREVER_TEXT: &str = "forever";

impl FunctionConfig {
    /// The value of `error_retention = "forever"`.
    pub const FOREVER: Duration = Duration::MAX;
    /// A node cannot tell every fault from a bad input, so this bounds how long a fault is the answer.
    pub const DEFAULT_ERROR_RETENTION: Duration = Duration::from_secs(60);

    /// Returns how long errors are stored, or `None` for ever.
    pub fn get_error_retention(&self) -> Option<Duration> {
        let default = Self::compute_default_error_retention(self.retention);
        Some(self.error_retention.unwrap_or(default)).filter(|value| *value != Self::FOREVER)
    }

    /// Returns how long crashed attempts are stored, or `None` for ever.
    pub fn get_attempt_retention(&self) -> Option<Duration> {
        (self.error_retention.or(self.retention)).filter(|value| *value != Self::FOREVER)
    }

    pub(crate) fn compute_default_error_retention(retention: Option<Duration>) -> Duration {
        Self::DEFAULT_ERROR_RETENTION.min(retention.unwrap_or(Self::FOREVER))
    }
}

pub(super) fn serialize<S: Serializer>(
    value: &Option<Duration>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let text = value.map(|value| match value {
        FunctionConfig::FOREVER => FOREVER_TEXT.into(),
        _ => format_duration(value).to_string(),
    });
    text.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    let create_error = || {
        serde::de::Error::custom(
            r#"must be "forever", or a duration with a unit, such as "90s" or "30d""#,
        )
    };
    let text = Option::<String>::deserialize(deserializer).map_err(|_| create_error())?;
    let value = text.map(|text| match text.as_str() {
        FOREVER_TEXT => Ok(FunctionConfig::FOREVER),
        text => parse_duration(text).map_err(|_| create_error()),
    });
    value.transpose()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_errors_have_the_short_default() {
        for (retention, error_retention, expected) in [
            (None, None, [Some(60), None]),
            (Some("1h"), None, [Some(60), Some(3600)]),
            (Some("5s"), None, [Some(5), Some(5)]),
            (None, Some("2m"), [Some(120), Some(120)]),
            (Some("5s"), Some("forever"), [None, None]),
        ] {
            let table = json!({
                "name": "/f", "kind": "program", "retention": retention, "error_retention": error_retention
            });
            let config: FunctionConfig = serde_json::from_value(table).unwrap();
            let config = FunctionConfig::from_declaration(&config.to_declaration()).unwrap();
            assert_eq!(
                [config.get_error_retention(), config.get_attempt_retention()],
                expected.map(|seconds| seconds.map(Duration::from_secs))
            );
        }
    }
}
